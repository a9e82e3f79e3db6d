package org.netquorum.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;

@Timeout(120)
class AddressFailoverTest {
  private final List<AutoCloseable> resources = new CopyOnWriteArrayList<>();
  private volatile List<String> resolvedAddresses = List.of();
  private int port;

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  /** Starts a controller that answers each reserve with its own address as the id. */
  private FakeController startController(String address) throws IOException {
    FakeController controller = new FakeController(address, port);
    resources.add(controller);
    port = controller.url.getPort();
    controller.setHandler(
        ReservationServiceGrpc.getReserveMethod(),
        (_, observer) ->
            FakeController.sendResponse(observer, Reservation.newBuilder().setId(address).build()));
    return controller;
  }

  private NetquorumClient createClient(String host) {
    NetquorumClient client =
        NetquorumClient.newBuilder(List.of(URI.create("http://" + host + ":" + port)))
            .setResolver(name -> {
              if (resolvedAddresses.isEmpty()) {
                throw new UnknownHostException(name);
              }
              return resolvedAddresses.stream()
                  .map(InetAddress::ofLiteral)
                  .toArray(InetAddress[]::new);
            })
            .build();
    resources.add(client);
    return client.withTimeout(Duration.ofSeconds(60));
  }

  private static String getAnsweringAddress(NetquorumClient client) {
    return client.reserve(ReserveRequest.getDefaultInstance()).getId();
  }

  private static Set<String> getAnsweringAddresses(NetquorumClient client) {
    return Stream.generate(() -> getAnsweringAddress(client)).limit(4).collect(Collectors.toSet());
  }

  @Test
  void callsUseEveryAddressOfANameAndAvoidASilentOne() throws IOException {
    resolvedAddresses = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
    FakeController first = startController("127.0.0.1");
    startController("127.0.0.2");
    startController("127.0.0.3");
    NetquorumClient client = createClient("cluster.test");
    assertEquals(Set.copyOf(resolvedAddresses), getAnsweringAddresses(client));
    assertEquals(
        Set.of("127.0.0.1"),
        getAnsweringAddresses(client.withController(URI.create("http://cluster.test:" + port))));
    first.paused = true;
    assertEquals(Set.of("127.0.0.2", "127.0.0.3"), getAnsweringAddresses(client));
  }

  @Test
  void controllerIsFoundAtItsNewAddress() throws IOException {
    resolvedAddresses = List.of("127.0.0.1");
    FakeController original = startController("127.0.0.1");
    NetquorumClient client = createClient("c1.test");
    assertEquals("127.0.0.1", getAnsweringAddress(client));
    original.paused = true;
    startController("127.0.0.2");
    resolvedAddresses = List.of("127.0.0.2");
    assertEquals("127.0.0.2", getAnsweringAddress(client));
  }

  @Test
  void singleAttemptSkipsAddressesThatRefuseTheConnection() throws IOException {
    resolvedAddresses = List.of("127.0.0.2", "127.0.0.3", "127.0.0.1");
    startController("127.0.0.1");
    assertEquals(
        Set.of("127.0.0.1"), getAnsweringAddresses(createClient("c1.test").withSingleAttempt()));
  }

  @Test
  void unknownNameFailsWithoutEffectUntilItResolves() throws IOException {
    startController("127.0.0.1");
    NetquorumClient client = createClient("c1.test");
    NetquorumException error =
        assertThrows(
            NetquorumException.class, () -> getAnsweringAddress(client.withSingleAttempt()));
    assertEquals(Reason.NO_QUORUM, error.getReason());
    assertTrue(String.valueOf(error.getMessage()).contains("c1.test"), error.getMessage());
    resolvedAddresses = List.of("127.0.0.1");
    assertEquals("127.0.0.1", getAnsweringAddress(client));
  }

  @Test
  void ipv6UrlReachesItsController() throws IOException {
    assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null);
    startController("[::1]");
    assertEquals("[::1]", getAnsweringAddress(createClient("[::1]")));
  }

  @Test
  void connectionThatDropsAllDataIsReplaced() throws IOException {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    int controllerPort = startController("127.0.0.1").url.getPort();
    ServerSocket proxy = new ServerSocket(0, 0, loopback);
    resources.add(proxy);
    // Like a restarted firewall, the proxy drops the data of connections of earlier generations.
    AtomicInteger generation = new AtomicInteger();
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket downstream = proxy.accept();
          Socket upstream = new Socket(loopback, controllerPort);
          resources.addAll(List.of(downstream, upstream));
          int acceptedGeneration = generation.get();
          BooleanSupplier isForwarding = () -> generation.get() == acceptedGeneration;
          Thread.startVirtualThread(() -> forwardData(downstream, upstream, isForwarding));
          Thread.startVirtualThread(() -> forwardData(upstream, downstream, isForwarding));
        }
      } catch (IOException _) {
        // The test has closed the proxy.
      }
    });
    port = proxy.getLocalPort();
    NetquorumClient client = createClient("127.0.0.1");
    assertEquals("127.0.0.1", getAnsweringAddress(client));
    generation.incrementAndGet();
    assertEquals("127.0.0.1", getAnsweringAddress(client));
  }

  @Test
  void httpsProxyResolvesTheHostAndCarriesTheCalls() throws Exception {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    startController("127.0.0.1");
    ServerSocket proxy = new ServerSocket(0, 0, loopback);
    proxy.setSoTimeout(30_000);
    resources.add(proxy);
    resources.add(() -> System.clearProperty("https.proxyHost"));
    resources.add(() -> System.clearProperty("https.proxyPort"));
    System.setProperty("https.proxyHost", "127.0.0.1");
    System.setProperty("https.proxyPort", Integer.toString(proxy.getLocalPort()));
    var reply = createClient("c1.test").reserveAsync(ReserveRequest.getDefaultInstance());

    Socket downstream = proxy.accept();
    Socket upstream = new Socket(loopback, port);
    resources.addAll(List.of(downstream, upstream));
    List<String> requestLines =
        new BufferedReader(new InputStreamReader(downstream.getInputStream(), US_ASCII))
            .lines()
            .takeWhile(line -> !line.isEmpty())
            .toList();
    assertEquals("CONNECT c1.test:" + port + " HTTP/1.1", requestLines.getFirst());
    downstream.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII));
    Thread.startVirtualThread(() -> forwardData(downstream, upstream, () -> true));
    Thread.startVirtualThread(() -> forwardData(upstream, downstream, () -> true));
    assertEquals("127.0.0.1", reply.get().getId());
  }

  private static void forwardData(Socket source, Socket target, BooleanSupplier isForwarding) {
    byte[] buffer = new byte[4096];
    try {
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        if (isForwarding.getAsBoolean()) {
          target.getOutputStream().write(buffer, 0, length);
        }
      }
    } catch (IOException _) {
      // One side has closed its connection.
    }
  }
}
