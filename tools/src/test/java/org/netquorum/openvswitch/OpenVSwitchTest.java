package org.netquorum.openvswitch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.openvswitch.DiamondTopology.ACCESS_PORT;
import static org.netquorum.openvswitch.DiamondTopology.BRIDGES;
import static org.netquorum.openvswitch.DiamondTopology.H2_ADDRESS;
import static org.netquorum.openvswitch.DiamondTopology.LABEL_UDP_PORT;
import static org.netquorum.openvswitch.DiamondTopology.S4_ADDRESS;
import static org.netquorum.openvswitch.DiamondTopology.UNTAGGED_UDP_PORT;
import static org.netquorum.openvswitch.DiamondTopology.VLAN_UDP_PORT;
import static org.netquorum.openvswitch.OpenVSwitchNetwork.SWITCHES;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.Match;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.init.ClusterInitializer;
import org.netquorum.local.TestMembers;
import org.netquorum.model.Member;

/** Three controller processes program real Open vSwitch bridges, which carry real packets. */
@Tag("cluster")
class OpenVSwitchTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Match TO_H2 =
      Match.newBuilder()
          .setInPort(ACCESS_PORT)
          .setIpv4Source("192.0.2.0/24")
          .setIpv4Destination(H2_ADDRESS + "/32")
          .setEgressPort(ACCESS_PORT)
          .build();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static final List<Process> controllers = new ArrayList<>();
  private static final List<URI> apiUrls = new ArrayList<>();
  private static OpenVSwitchNetwork network;
  private static OpenFlowRelay relay;
  private static NetquorumClient client;

  @BeforeAll
  static void startNetworkAndCluster() throws IOException {
    OpenVSwitchNetwork.requirePrerequisites();
    network = new OpenVSwitchNetwork(directory);
    relay = new OpenFlowRelay();
    List<Member> members = TestMembers.createMembers(3, "west");
    List<Path> configFiles =
        ClusterInitializer.initialize(directory.resolve("cluster"), members, false);
    List<String> targets = new ArrayList<>();
    for (Member member : members) {
      String name = Member.formatId(member.id());
      controllers.add(startController(null, name, configFiles.get(member.id() - 1)));
      apiUrls.add(URI.create("http://127.0.0.1:" + member.apiPort()));
      relay.listen(directory.resolve(name + ".sock"), member);
      targets.add("unix:" + directory.resolve(name + ".sock"));
    }
    Topology topology = DiamondTopology.createTopology();
    DiamondTopology.createNetwork(network, topology);
    BRIDGES.forEach(bridge -> network.setControllers(bridge, targets));
    client = NetquorumClient.newBuilder(apiUrls).build();
    waitUntil("the cluster is ready", () -> client.getStatus().getReady());
    client.loadTopology(topology);
  }

  @AfterAll
  static void stopNetworkAndCluster() throws IOException {
    try (OpenVSwitchNetwork _ = network;
        OpenFlowRelay _ = relay;
        NetquorumClient _ = client) {
      controllers.clear();
    }
  }

  @BeforeEach
  void waitUntilAllLinksAreUsable() {
    // A link that was down is damped for a while, during which paths avoid it.
    waitUntil(
        "every controller reserves the shortest path",
        () -> apiUrls.stream().allMatch(url -> reservesShortestPath(client.withController(url))));
    waitUntilTablesAreEmpty();
  }

  @AfterEach
  void releaseReservationsAndExpectEmptyTables() {
    client.forEachReservation(reservation -> release(client, reservation.getId()));
    waitUntilTablesAreEmpty();
  }

  @Test
  void reservationCarriesPacketsUntilItIsReleased() {
    assertNoDelivery(UNTAGGED_UDP_PORT);
    client.reserve(createRequest("plain", 100).setMatch(TO_H2).build());
    assertDelivery("h2", H2_ADDRESS, UNTAGGED_UDP_PORT);
    release(client, "plain");
    assertNoDelivery(UNTAGGED_UDP_PORT);
  }

  @Test
  void meterLimitsPacketsToTheReservedBandwidth() {
    client.reserve(createRequest("metered", 100).setMatch(TO_H2).build());
    client.resize(ResizeRequest.newBuilder().setId("metered").setBandwidthMbps(1).build());
    assertDelivery("h2", H2_ADDRESS, UNTAGGED_UDP_PORT);
    long startNanos = System.nanoTime();
    long startCount = network.countDatagrams("h2");
    waitUntil(
        "the meter has dropped 1,000 packets",
        () -> {
          network.sendDatagrams("h1", H2_ADDRESS, UNTAGGED_UDP_PORT, 1000);
          List<String> statistics = network.runOfctl("meter-stats s1");
          return statistics.stream().anyMatch(line -> line.matches("0: packet_count:\\d{4,} .*"));
        });
    long deliveredBits = (network.countDatagrams("h2") - startCount) * 8000;
    // Open vSwitch allows a burst of one second.
    double allowedBits = 1e6 * ((System.nanoTime() - startNanos) / 1e9 + 1);
    assertTrue(
        deliveredBits > 0 && deliveredBits <= allowedBits, deliveredBits + " of " + allowedBits);
  }

  @ParameterizedTest
  @CsvSource({
    "ip link set s2-2 down, ip link set s2-2 up",
    "ovs-ofctl -O OpenFlow13 mod-port s2 2 no-forward, ovs-ofctl -O OpenFlow13 mod-port s2 2 forward",
    "ovs-vsctl set interface s2-2 bfd:enable=true, ovs-vsctl clear interface s2-2 bfd"
  })
  void linkFailureReroutesPackets(String failureCommand, String repairCommand) {
    client.reserve(createRequest("rerouted", 100).setMatch(TO_H2).build());
    assertDelivery("h2", H2_ADDRESS, UNTAGGED_UDP_PORT);
    network.run(SWITCHES, failureCommand);
    try {
      waitUntil(
          "the reservation is installed on the detour",
          () -> {
            Reservation reservation = getReservation(client, "rerouted");
            return reservation.getState() == ReservationState.INSTALLED
                && getSwitches(reservation).equals(List.of("s1", "s3", "s4"));
          });
      assertDelivery("h2", H2_ADDRESS, UNTAGGED_UDP_PORT);
      waitUntil("the old path has no rule", () -> listRules("s2").isEmpty());
    } finally {
      network.run(SWITCHES, repairCommand);
    }
  }

  @Test
  void rulesAndMetersThatAnOperatorDeletesAreRestored() {
    client.reserve(createRequest("restored", 100).setMatch(TO_H2).build());
    int ruleCount = listAllRules().size();
    for (String command : List.of("del-flows s1", "del-flows s2", "del-meters s1")) {
      network.runOfctl(command);
      waitUntil(
          "the tables are restored after " + command, () -> listAllRules().size() == ruleCount);
      assertDelivery("h2", H2_ADDRESS, UNTAGGED_UDP_PORT);
    }
  }

  @Test
  void vlanMatchCarriesOnlyTaggedPacketsAndKeepsTheTag() {
    client.reserve(createRequest("vlan", 100).setMatch(TO_H2.toBuilder().setVlan(100)).build());
    assertNoDelivery(UNTAGGED_UDP_PORT);
    assertDelivery("h2", H2_ADDRESS, VLAN_UDP_PORT);
  }

  @Test
  void bindingLabelCarriesPacketsToTheLocalPortOfTheDestination() {
    int label = client.reserve(createRequest("label", 100).build()).getBindingLabel();
    network.runOfctl(
        "add-flow edge1 priority=2,in_port=1,udp,udp_dst=%d,".formatted(LABEL_UDP_PORT)
            + "actions=push_mpls:0x8847,set_mpls_label:%d,output:2".formatted(label));
    assertDelivery(SWITCHES, S4_ADDRESS, LABEL_UDP_PORT);
  }

  @Test
  void deposedOwnersWriteIsRejectedAndValidRulesSurviveTheTakeover() throws Exception {
    client.reserve(createRequest("kept", 100).setMatch(TO_H2.toBuilder().setVlan(100)).build());
    assertDelivery("h2", H2_ADDRESS, VLAN_UDP_PORT);

    long keptNanos = System.nanoTime();
    List<String> keptRules = listAllRules();
    OpenFlowRelay.DelayedFlowMod delayed = relay.delayNextFlowMod();
    client.reserve(createRequest("stale", 100).setWaitFor(ReservationState.COMMITTED).build());
    int ownerId = delayed.sender().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    long ownerPid = controllers.get(ownerId - 1).pid();
    network.run(null, "kill -STOP " + ownerPid);
    try {
      NetquorumClient survivor = client.withController(apiUrls.get(ownerId % apiUrls.size()));
      waitUntil(
          "other controllers own the bridges and have installed the reservation",
          () ->
              BRIDGES.stream().noneMatch(bridge -> isOwner(survivor, ownerId, bridge))
                  && getReservation(survivor, "stale").getState() == ReservationState.INSTALLED);
      release(survivor, "stale");
      waitUntil("only the first reservation has rules", () -> listAllRules().equals(keptRules));

      int rejectedCount = relay.getRejectedWriteCount();
      delayed.delivery().complete(null);
      waitUntil(
          "the bridge rejects the write", () -> relay.getRejectedWriteCount() > rejectedCount);
      assertEquals(keptRules, listAllRules());
    } finally {
      delayed.delivery().complete(null);
      network.run(null, "kill -CONT " + ownerPid);
    }
    double minimumAgeSeconds = (System.nanoTime() - keptNanos) / 1e9;
    for (String bridge : BRIDGES) {
      for (String rule : network.runOfctl("--stats --sort dump-flows " + bridge)) {
        double ageSeconds = Double.parseDouble(rule.replaceAll(".*duration=([0-9.]+)s.*", "$1"));
        assertTrue(ageSeconds >= minimumAgeSeconds, "deleted and added again: " + rule);
      }
    }
    assertDelivery("h2", H2_ADDRESS, VLAN_UDP_PORT);
  }

  @Test
  void bridgeConnectsWithTheTlsCredentialsThatInitCreates() throws IOException {
    Path secure = directory.resolve("secure");
    List<Member> members = TestMembers.createMembers(1, "west");
    startController(
        SWITCHES, "secure", ClusterInitializer.initialize(secure, members, true).get(0));
    network.addBridge("tls", 99);
    network.run(
        SWITCHES,
        "ovs-vsctl set-ssl %s/private-key.pem %1$s/certificate.pem %1$s/authority.pem"
            .formatted(secure.resolve("switch")));
    network.setControllers("tls", List.of("ssl:127.0.0.1:" + members.get(0).openflowPort()));
    waitUntil(
        "the controller has requested the standby role",
        () -> network.run(SWITCHES, "ovs-vsctl get controller tls role").contains("slave"));
  }

  private static Process startController(String namespace, String name, Path configFile) {
    Path launcher = Path.of(System.getProperty("netquorum.home"), "bin", "netquorum");
    return network.startProcess(
        namespace, name, "'%s' controller --config '%s'".formatted(launcher, configFile));
  }

  private static ReserveRequest.Builder createRequest(String id, long bandwidthMbps) {
    return ReserveRequest.newBuilder()
        .setId(id)
        .setSource("s1")
        .setDestination("s4")
        .setBandwidthMbps(bandwidthMbps)
        .setMaxDelayUs(10_000);
  }

  private static boolean reservesShortestPath(NetquorumClient target) {
    Reservation probe = target.reserve(createRequest("probe", 1).build());
    release(target, "probe");
    return getSwitches(probe).equals(List.of("s1", "s2", "s4"));
  }

  private static Reservation getReservation(NetquorumClient target, String id) {
    return target.getReservation(GetReservationRequest.newBuilder().setId(id).build());
  }

  private static void release(NetquorumClient target, String id) {
    target.release(ReleaseRequest.newBuilder().setId(id).build());
  }

  private static boolean isOwner(NetquorumClient target, int controllerId, String bridge) {
    GetOwnerRequest request = GetOwnerRequest.newBuilder().setId(bridge).build();
    return target.getOwner(request).getController().equals(Member.formatId(controllerId));
  }

  private static List<String> getSwitches(Reservation reservation) {
    return reservation.getPathList().stream().map(Hop::getSwitch).toList();
  }

  /** Returns the rules and meters of a bridge, without counters. */
  private static List<String> listRules(String bridge) {
    List<String> lines =
        new ArrayList<>(network.runOfctl("--no-stats --sort dump-flows " + bridge));
    network.runOfctl("dump-meters " + bridge).stream()
        .filter(line -> line.startsWith("meter="))
        .forEach(lines::add);
    return lines;
  }

  private static List<String> listAllRules() {
    return BRIDGES.stream().flatMap(bridge -> listRules(bridge).stream()).toList();
  }

  private static void waitUntilTablesAreEmpty() {
    waitUntil("the bridges have no rule and no meter", () -> listAllRules().isEmpty());
  }

  /** Open vSwitch updates its flow cache after the barrier reply; this waits for the update. */
  private static void waitForFlowCache() {
    network.run(SWITCHES, "ovs-appctl revalidator/wait && ovs-appctl revalidator/wait");
  }

  private static void assertDelivery(String receiver, String address, int udpPort) {
    waitForFlowCache();
    long expectedCount = network.countDatagrams(receiver) + 20;
    network.sendDatagrams("h1", address, udpPort, 20);
    waitUntil(
        "20 datagrams are delivered", () -> network.countDatagrams(receiver) >= expectedCount);
  }

  private static void assertNoDelivery(int udpPort) {
    waitForFlowCache();
    long deliveredCount = network.countDatagrams("h2");
    network.sendDatagrams("h1", H2_ADDRESS, udpPort, 20);
    waitForFlowCache();
    assertEquals(deliveredCount, network.countDatagrams("h2"));
  }

  /** Polls {@code condition}; a refused API call counts as false. */
  private static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    NetquorumException lastRefusal = null;
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        if (condition.getAsBoolean()) {
          return;
        }
      } catch (NetquorumException refusal) {
        lastRefusal = refusal;
      }
      LockSupport.parkNanos(50_000_000);
    }
    throw new AssertionError(
        "timeout waiting until " + description + "; logs are in " + directory, lastRefusal);
  }
}
