package org.netquorum.transport;

import static org.junit.jupiter.api.Assertions.*;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.config.ControllerConfig.Credentials;
import org.netquorum.security.CertificateAuthority;
import org.netquorum.security.TlsContexts;
import org.netquorum.transport.wire.Hello;

/** Sends valid and invalid bytes to a node that the test itself started on loopback. */
class PeerHandshakeTest {
  private static final Hello VALID_HELLO =
      new PeerSettings("cluster", 2, null, null, LinkConditions.NONE).createHello(1);

  @TempDir Path directory;

  private static byte[] encodeFrame(int topic, byte[] payload) {
    return ByteBufUtil.getBytes(FrameWriter.appendFrame(Unpooled.buffer(), topic, payload));
  }

  private static Socket connectTo(TestNode node) throws IOException {
    var socket = new Socket(node.member.host(), node.member.peerPort());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(PeerNetwork.LOG_SELECTOR);
    assertEquals(PeerNetwork.LOG_SELECTOR, (byte) socket.getInputStream().read());
    return socket;
  }

  private static byte[] encodeStream(Hello hello) {
    return ByteBufUtil.getBytes(
        Unpooled.wrappedBuffer(
            encodeFrame(0, hello.toByteArray()), encodeFrame(TestNode.DATA_TOPIC, new byte[] {7})));
  }

  /** Fails by timeout if the node keeps the connection open. */
  private static void readUntilClosed(Socket socket) throws IOException {
    try {
      socket.getInputStream().readAllBytes();
    } catch (SocketException reset) {
      assertTrue(reset.getMessage().contains("reset"), reset::toString);
    }
  }

  private Credentials issueCredentials(String authorityName) throws Exception {
    Path path = Files.createDirectory(directory.resolve(authorityName));
    Path identity = Files.createDirectory(path.resolve("identity"));
    var authority = CertificateAuthority.create(authorityName, path);
    authority.issueCertificate("controller", List.of("127.0.0.1"), identity);
    Path trusted = path.resolve("certificate.pem");
    return new Credentials(
        trusted,
        identity.resolve("certificate.pem"),
        identity.resolve("private-key.pem"),
        path,
        trusted);
  }

  private static TestNode startTlsNode(int id, Credentials credentials) throws IOException {
    return new TestNode(
        "cluster",
        id,
        TlsContexts.createPeerServer(credentials),
        TlsContexts.createPeerClient(credentials));
  }

  @Test
  void helloWithAnyWrongFieldIsRefused() throws Exception {
    try (var node = new TestNode("cluster", 1, null, null)) {
      for (Hello.Builder hello :
          List.of(
              VALID_HELLO.toBuilder().setClusterId("other"),
              VALID_HELLO.toBuilder().setProtocolVersion(2),
              VALID_HELLO.toBuilder().setReceiverId(3),
              VALID_HELLO.toBuilder().setSenderId(1),
              VALID_HELLO.toBuilder().setSenderId(256))) {
        try (Socket socket = connectTo(node)) {
          socket.getOutputStream().write(encodeStream(hello.build()));
          readUntilClosed(socket);
        }
      }
      assertEquals(0, node.messages.size());
      try (Socket socket = connectTo(node)) {
        socket.getOutputStream().write(encodeStream(VALID_HELLO));
        assertEquals(2, node.takeMessage().senderId());
      }
    }
  }

  @Test
  void oversizedFrameOrMalformedMessageClosesTheConnection() throws Exception {
    try (var node = new TestNode("cluster", 1, null, null)) {
      for (byte[] invalid :
          List.of(new byte[] {1, 0, 0, 1, 1}, encodeFrame(TestNode.DATA_TOPIC, new byte[] {-1}))) {
        try (Socket socket = connectTo(node)) {
          socket.getOutputStream().write(encodeStream(VALID_HELLO));
          node.takeMessage();
          socket.getOutputStream().write(invalid);
          readUntilClosed(socket);
        }
      }
    }
  }

  @Test
  void mutatedStreamsNeverFailAStateThread() throws Exception {
    var random = new Random(1);
    try (var node = new TestNode("cluster", 1, null, null);
        var peer = new TestNode("cluster", 3, null, null)) {
      for (int attempt = 0; attempt < 1_000; attempt++) {
        byte[] stream = encodeStream(VALID_HELLO);
        for (int count = random.nextInt(1, 4); count > 0; count--) {
          stream[random.nextInt(stream.length)] = (byte) random.nextInt();
        }
        try (Socket socket = connectTo(node)) {
          socket.getOutputStream().write(stream, 0, stream.length - random.nextInt(3));
          socket.shutdownOutput();
          readUntilClosed(socket);
        }
      }
      peer.network.setMembers(List.of(node.member));
      peer.waitUntilConnected(node);
      assertEquals(List.of(), node.failures);
    }
  }

  @Test
  void mutualTlsCarriesMessagesInBothDirections() throws Exception {
    Credentials credentials = issueCredentials("own");
    try (var first = startTlsNode(1, credentials);
        var second = startTlsNode(2, credentials)) {
      first.network.setMembers(List.of(second.member));
      first.waitUntilConnected(second);
      second.logChannel.send(1, new byte[1 << 20]);
      assertEquals(1 << 20, first.takeMessage().payload().length);
    }
  }

  @Test
  void tlsNodeRefusesPlaintextAndACertificateOfAnotherAuthority() throws Exception {
    Credentials own = issueCredentials("own");
    Credentials foreign = issueCredentials("foreign");
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(own.authorityCertificate().toFile())
                .keyManager(foreign.certificate().toFile(), foreign.privateKey().toFile())
                .build();
    try (var node = startTlsNode(1, own)) {
      try (Socket socket = connectTo(node)) {
        socket.getOutputStream().write(encodeStream(VALID_HELLO));
        readUntilClosed(socket);
      }
      try (Socket socket =
          context
              .context()
              .getSocketFactory()
              .createSocket(connectTo(node), "127.0.0.1", node.member.peerPort(), true)) {
        IOException refusal =
            assertThrows(
                IOException.class,
                () -> {
                  socket.getOutputStream().write(encodeStream(VALID_HELLO));
                  assertEquals(-1, socket.getInputStream().read());
                });
        assertTrue(
            refusal instanceof SSLException || refusal instanceof SocketException,
            refusal::toString);
      }
      assertEquals(0, node.messages.size());
    }
  }
}
