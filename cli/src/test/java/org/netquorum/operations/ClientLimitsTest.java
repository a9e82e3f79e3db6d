package org.netquorum.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpRequestWriter;
import com.linecorp.armeria.common.RequestHeaders;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ExportBackupRequest;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.Node;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.Topology;
import org.netquorum.api.WatchOwnersRequest;
import org.netquorum.api.WatchReservationsRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.config.ConfigFile;
import org.netquorum.local.FaultInjector.Fault;
import org.netquorum.model.Member;

/**
 * Exceeds each limit of a controller, c1, that has a small heap and few file descriptors. It exits
 * if its heap is exhausted. The cluster is filled to its limit of reservations.
 */
@Timeout(300)
@Tag("cluster")
class ClientLimitsTest {
  private static final int DESCRIPTOR_LIMIT = 512;
  private static final int HEAP_MEBIBYTES = 253;

  private static TestCluster cluster;
  private static Member member;
  private static Process process;
  private static int reservationCount;

  private final List<AutoCloseable> resources = new ArrayList<>();
  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  @BeforeAll
  static void startFullCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    member = ConfigFile.read(cluster.getConfigFile("c1")).getLocalMember();
    cluster.injectFault(Fault.KILL, "c1");
    startController(HEAP_MEBIBYTES);
    NetquorumClient client = cluster.connect("c2");
    for (int requestCount = 0; requestCount == reservationCount; requestCount += 500) {
      assertTrue(requestCount < 50_000, "no reserve was refused");
      List<CompletableFuture<Integer>> createdCounts =
          IntStream.range(requestCount, requestCount + 500)
              .mapToObj(index -> reserveUnlessFull(client, "r" + index))
              .toList();
      reservationCount += createdCounts.stream().mapToInt(CompletableFuture::join).sum();
    }
    assertTrue(reservationCount > 10_000, "reservationCount " + reservationCount);
  }

  /** Returns the number of created reservations. Only the state limit counts as a refusal. */
  private static CompletableFuture<Integer> reserveUnlessFull(NetquorumClient client, String id) {
    return client
        .withTimeout(Duration.ofMinutes(2))
        .reserveAsync(TestCluster.createRequest(id).build())
        .thenApply(_ -> 1)
        .exceptionally(failure -> {
          String message = NetquorumException.fromThrowable(failure).getMessage();
          assertTrue(message.contains("the smallest heap"), message);
          return 0;
        });
  }

  private static void startController(int heapMebibytes) throws Exception {
    String script =
        "ulimit -n %d && _JAVA_OPTIONS=-Xmx%dm exec \"$@\""
            .formatted(DESCRIPTOR_LIMIT, heapMebibytes);
    process = cluster.startController("c1", List.of("bash", "-c", script, "bash"));
    waitUntil(
        cluster.connect("c1")::getStatus,
        status -> status.getReady() && status.getOwnedSwitchCount() > 0);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void requireRunningController() {
    assertTrue(process.isAlive());
  }

  @AfterEach
  void closeResourcesAndCheckController() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
    eventLoop.shutdownGracefully();
    String log = Files.readString(cluster.getLogFile("c1"));
    assertTrue(process.isAlive(), log);
    assertFalse(log.contains("OutOf") || log.contains("Too many open files"), log);
  }

  /** Returns a client with a new connection to c1. */
  private NetquorumClient createClient() throws IOException {
    NetquorumClient client = NetquorumClient.newBuilder(List.of(cluster.getUrl("c1"))).build();
    resources.add(client);
    return client.withTimeout(Duration.ofSeconds(45));
  }

  private ManagedChannel createChannel() {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(member.host(), member.apiPort())
            .usePlaintext()
            .eventLoopGroup(eventLoop)
            .channelType(NioSocketChannel.class)
            .flowControlWindow(16 << 10)
            .build();
    resources.add(channel::shutdownNow);
    return channel;
  }

  private void sendWithoutReading(int port, String data) throws IOException {
    try {
      Socket socket = new Socket(member.host(), port);
      resources.add(socket);
      socket.getOutputStream().write(data.getBytes(US_ASCII));
    } catch (SocketException _) {
      // The controller has closed the connection already.
    }
  }

  private <Q, R> void callWithoutReading(
      ManagedChannel channel, MethodDescriptor<Q, R> method, Q request) {
    ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT);
    call.start(new ClientCall.Listener<>() {}, new Metadata());
    // gRPC retains the unread messages of a closed connection until they are requested.
    resources.add(() -> call.request(Integer.MAX_VALUE));
    call.sendMessage(request);
    call.halfClose();
  }

  private static void assertRefusedForHeap(Runnable request) {
    NetquorumException refusal = assertThrows(NetquorumException.class, request::run);
    assertEquals(Reason.NO_CAPACITY, refusal.getReason());
    assertTrue(refusal.getMessage().matches(".* on c1; release .* -Xmx.*"), refusal.getMessage());
  }

  @Test
  void growthPastTheSmallestHeapIsRefusedEverywhereUntilARelease() throws Exception {
    var request = TestCluster.createRequest("beyond-the-limit").build();
    for (String id : TestCluster.CONTROLLERS) {
      NetquorumClient client = cluster.connect(id);
      assertRefusedForHeap(() -> client.reserve(request));
      assertEquals("r0", client.reserve(TestCluster.createRequest("r0").build()).getId());
    }
    Topology addition =
        Topology.newBuilder()
            .addNodes(Node.newBuilder().setId("f").setDpid(6).setRegion("east"))
            .build();
    assertRefusedForHeap(() -> cluster.client.loadTopology(addition));
    cluster.client.release(ReleaseRequest.newBuilder().setId("r10000").build());
    cluster.client.release(ReleaseRequest.newBuilder().setId("r9999").build());
    cluster.client.reserve(request);
    reservationCount--;
  }

  @Test
  void dataAboveTheLimitOpensAndIsReported() throws Exception {
    process.destroyForcibly().waitFor();
    startController(HEAP_MEBIBYTES - 16);
    assertEquals(reservationCount, TestCluster.listReservations(createClient()).size());
    waitUntil(
        cluster.connect("c3")::getStatus,
        status -> status.getProblemsList().toString().contains("MiB on c1"));
    process.destroyForcibly().waitFor();
    startController(HEAP_MEBIBYTES);
  }

  @Test
  void idleConnectionsLeaveDescriptorsForTheControllerAndNewClients() throws Exception {
    for (int port : List.of(member.apiPort(), member.peerPort(), member.openflowPort())) {
      for (int count = 0; count < DESCRIPTOR_LIMIT; count++) {
        sendWithoutReading(port, "");
      }
    }
    assertEquals(reservationCount, TestCluster.listReservations(createClient()).size());
  }

  @Test
  void unreadHttpPagesLeaveMemoryForAReader() throws Exception {
    String request = "GET /v1/reservations?page_size=10000 HTTP/1.1\r\nHost: c1\r\n\r\n";
    NetquorumClient client = createClient();
    for (int round = 0; round < 6; round++) {
      for (int count = 0; count < 10; count++) {
        sendWithoutReading(member.apiPort(), request.repeat(3));
      }
      assertEquals(reservationCount, TestCluster.listReservations(client).size());
    }
  }

  @Test
  void slowReadersOfTwoHostsLeaveMemoryForAThirdHost() throws Exception {
    for (int count = 0; count < 20; count++) {
      Socket socket = new Socket();
      resources.add(socket);
      socket.setReceiveBufferSize(32 << 10);
      socket.bind(new InetSocketAddress("127.0.0." + (2 + count / 19), 0));
      socket.connect(new InetSocketAddress(member.host(), member.apiPort()));
      socket
          .getOutputStream()
          .write(
              "GET /v1/reservations?page_size=10000 HTTP/1.1\r\nHost: c1\r\n\r\n"
                  .getBytes(US_ASCII));
      Thread.startVirtualThread(() -> {
        try {
          while (socket.getInputStream().readNBytes(20 << 10).length > 0) {
            Thread.sleep(100);
          }
        } catch (IOException | InterruptedException _) {
          // The connection was closed.
        }
      });
      Thread.sleep(50);
    }
    NetquorumClient client = createClient().withSingleAttempt();
    for (int round = 0; round < 3; round++) {
      assertEquals(
          10,
          client
              .listReservations(ListReservationsRequest.newBuilder().setPageSize(10).build())
              .getReservationsCount());
    }
  }

  @Test
  void unreadGrpcPagesWatchesAndBackupsLeaveMemoryForAReader() throws Exception {
    ManagedChannel channel = createChannel();
    for (int count = 0; count < 280; count++) {
      callWithoutReading(
          channel,
          ClusterServiceGrpc.getExportBackupMethod(),
          ExportBackupRequest.getDefaultInstance());
      callWithoutReading(
          channel,
          ReservationServiceGrpc.getWatchReservationsMethod(),
          WatchReservationsRequest.getDefaultInstance());
    }
    NetquorumClient client = createClient();
    for (int round = 0; round < 6; round++) {
      channel = createChannel();
      for (int count = 0; count < 100; count++) {
        callWithoutReading(
            channel,
            ReservationServiceGrpc.getListReservationsMethod(),
            ListReservationsRequest.newBuilder().setPageSize(10_000).build());
      }
      assertEquals(reservationCount, TestCluster.listReservations(client).size());
    }
    client.exportBackup(OutputStream.nullOutputStream());
  }

  @Test
  void unfinishedUploadsLeaveMemoryForOtherClients() throws Exception {
    String request =
        "PUT /v1/inventory HTTP/1.1\r\nHost: c1\r\nContent-Length: 6000001\r\n\r\n"
            + " ".repeat(6_000_000);
    for (int count = 0; count < HEAP_MEBIBYTES / 4; count++) {
      sendWithoutReading(member.apiPort(), request);
    }
    assertEquals(reservationCount, TestCluster.listReservations(createClient()).size());
  }

  @Test
  void unfinishedCallBatchesLeaveMemoryForOtherClients() throws Exception {
    // A gRPC message that lacks its last 5 bytes.
    byte[] partialMessage = ByteBuffer.allocate(1_000_000).putInt(1, 1_000_000).array();
    ClientFactory connections = ClientFactory.builder().build();
    resources.add(connections);
    WebClient client =
        WebClient.builder("h2c://" + cluster.getUrl("c1").getAuthority())
            .factory(connections)
            .responseTimeoutMillis(0)
            .build();
    for (int count = 0; count < 2 * HEAP_MEBIBYTES; count++) {
      HttpRequestWriter request =
          HttpRequest.streaming(
              RequestHeaders.of(
                  HttpMethod.POST,
                  "/" + CallServiceGrpc.getMultiplexCallsMethod().getFullMethodName(),
                  "content-type",
                  "application/grpc"));
      request.write(HttpData.wrap(partialMessage));
      CompletableFuture<?> response = client.execute(request).aggregate();
      CompletableFuture.anyOf(request.whenConsumed(), response).exceptionally(_ -> null).join();
    }
    assertEquals(reservationCount, TestCluster.listReservations(createClient()).size());
  }

  @Test
  void watchesOfOneConnectionLeaveSlotsAndAreFreedWhenItStopsAnswering() throws Exception {
    ManagedChannel frozenChannel = createChannel();
    for (int count = 0; count < 64; count++) {
      assertTrue(startWatch(frozenChannel));
    }
    assertFalse(startWatch(frozenChannel));
    ManagedChannel otherChannel =
        NettyChannelBuilder.forAddress(member.host(), member.apiPort()).usePlaintext().build();
    resources.add(otherChannel::shutdownNow);
    int watchCount = 0;
    while (startWatch(otherChannel)) {
      watchCount++;
    }
    assertEquals(32, watchCount);

    Semaphore resumption = new Semaphore(0);
    resources.addFirst(resumption::release);
    eventLoop.execute(resumption::acquireUninterruptibly);
    waitUntil(() -> startWatch(otherChannel), started -> started);
  }

  /** Returns false if the watch is refused. */
  private static boolean startWatch(ManagedChannel channel) {
    try {
      return OwnershipServiceGrpc.newBlockingStub(channel)
          .watchOwners(WatchOwnersRequest.getDefaultInstance())
          .hasNext();
    } catch (StatusRuntimeException refusal) {
      assertEquals(Reason.OVERLOADED, NetquorumException.fromThrowable(refusal).getReason());
      return false;
    }
  }
}
