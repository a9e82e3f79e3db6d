package org.netquorum.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Replies that the server library sends by itself count against the limit on call memory. */
@Timeout(120)
@ExtendWith(BufferLeakCheck.class)
class ProtocolAccountingTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final int HEADERS = 1;
  private static final int SETTINGS = 4;
  private static final int PING = 6;
  private static final byte[] OPTIONS = "OPTIONS * HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(US_ASCII);

  private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
  private final Socket socket = new Socket();
  private Server server;

  @BeforeEach
  void connect() throws IOException {
    ServerBuilder builder =
        Server.builder()
            .http(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .idleTimeoutMillis(0)
            .requestTimeoutMillis(0)
            .http2MaxStreamsPerConnection(ApiServer.MAX_CALLS_PER_CONNECTION)
            .service("/hang", (_, _) -> HttpResponse.streaming());
    CallAccounting.applyLimits(builder, new ApiLimits(LIMIT_BYTES, LIMIT_BYTES), registry);
    server = builder.build();
    server.start().join();
    socket.setReceiveBufferSize(64 << 10);
    socket.connect(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), server.activeLocalPort()));
  }

  @AfterEach
  void stopServer() throws IOException {
    socket.close();
    server.close();
  }

  @Test
  void unreadPingRepliesCloseTheConnection() throws IOException {
    sendPreface(new byte[0]);
    assertClosedBy(200_000, _ -> encodeFrame(PING, 0, 0, new byte[8]));
  }

  @Test
  void unreadSettingsRepliesCloseTheConnection() throws IOException {
    sendPreface(new byte[0]);
    assertClosedBy(200_000, _ -> encodeFrame(SETTINGS, 0, 0, new byte[0]));
  }

  @Test
  void unreadOptionsRepliesCloseTheConnection() {
    assertClosedBy(20_000, _ -> OPTIONS);
  }

  @Test
  void repliesQueuedBehindAnUnansweredRequestCloseTheConnection() throws IOException {
    socket.getOutputStream().write("GET /hang HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(US_ASCII));
    assertClosedBy(5000, _ -> OPTIONS);
  }

  @Test
  void refusalsBlockedByFlowControlCloseTheConnection() throws IOException {
    sendPreface(new byte[] {0, 4, 0, 0, 0, 0}); // INITIAL_WINDOW_SIZE is 0.
    // In HPACK: GET, http, the invalid path "/..", and the authority "x".
    byte[] headers = {(byte) 0x82, (byte) 0x86, 4, 3, '/', '.', '.', 1, 1, 'x'};
    assertClosedBy(5000, index -> encodeFrame(HEADERS, 5, 2 * index + 1, headers));
  }

  @Test
  void repliesThatAreReadReturnTheirMemory() throws Exception {
    var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    for (int count = 0; count < 5000; count++) {
      socket.getOutputStream().write(OPTIONS);
      assertEquals("HTTP/1.1 200 OK", input.readLine());
      while (!input.readLine().isEmpty()) {}
    }
    while (registry.get("netquorum.api.call.bytes").gauge().value() != 0) {
      Thread.sleep(10);
    }
  }

  private void assertClosedBy(int requestCount, IntFunction<byte[]> encodeRequest) {
    assertThrows(
        SocketException.class,
        () -> {
          OutputStream output = new BufferedOutputStream(socket.getOutputStream());
          for (int index = 0; index < requestCount; index++) {
            output.write(encodeRequest.apply(index));
          }
          // Only a write detects the closure without reading.
          for (int index = requestCount; index < requestCount + 200; index++) {
            output.write(encodeRequest.apply(index));
            output.flush();
            Thread.sleep(50);
          }
        });
  }

  private void sendPreface(byte[] settings) throws IOException {
    socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
    socket.getOutputStream().write(encodeFrame(SETTINGS, 0, 0, settings));
  }

  static byte[] encodeFrame(int type, int flags, int streamId, byte[] payload) {
    return ByteBuffer.allocate(9 + payload.length)
        .putInt(payload.length << 8 | type)
        .put((byte) flags)
        .putInt(streamId)
        .put(payload)
        .array();
  }
}
