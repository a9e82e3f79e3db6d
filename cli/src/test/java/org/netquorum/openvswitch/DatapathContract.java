package org.netquorum.openvswitch;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.openvswitch.DiamondNetwork.*;
import static org.netquorum.openvswitch.Frames.*;
import static org.netquorum.operations.Polling.waitUntil;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.GetUsageRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.Match;
import org.netquorum.api.MoveForeignRulesRequest;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationFault;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;
import org.netquorum.api.ViewRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.init.ClusterInitializer;
import org.netquorum.init.SwitchCredentials;
import org.netquorum.local.LocalCluster;
import org.netquorum.local.TestMembers;
import org.netquorum.model.Member;
import org.netquorum.openvswitch.Testbed.FrameCounts;
import org.netquorum.openvswitch.Testbed.FrameStream;

/**
 * The guarantees that hold for real packets on each datapath. Three controller processes program
 * the Open vSwitch bridges of a {@link DiamondNetwork}.
 */
@Tag("datapath")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class DatapathContract {
  static final Match TO_H2 = Match.newBuilder().setInPort(H1_PORT).setEgressPort(H2_PORT).build();
  static final Match VLAN_7_TO_H2 = TO_H2.toBuilder().setVlan(7).build();
  static final Match TO_H3 = TO_H2.toBuilder().setEgressPort(H3_PORT).build();
  private static final Match H4_TO_H3 = TO_H3.toBuilder().setInPort(H4_PORT).build();

  /** 0.85 Mbit/s, which conforms to a reservation of 1 Mbit/s. */
  static final int CONFORMING_FRAMES_PER_SECOND = 70;

  /** 9.7 Mbit/s, more than twice the speed of the short path. */
  private static final int EXCESSIVE_FRAMES_PER_SECOND = 800;

  private static final String NO_HOST = "";

  private static final int METER_BURST_BITS = 600_000;

  /** The longest time for which a flow cache was seen to keep old actions. */
  private static final double REVALIDATION_SECONDS = 0.27;

  final List<Process> controllers = new ArrayList<>();
  final List<URI> apiUrls = new ArrayList<>();
  Path directory;
  Testbed testbed;
  DiamondNetwork network;
  NetquorumClient client;

  final Datapath datapath;
  final List<Runnable> repairs = new ArrayList<>();

  DatapathContract(Datapath datapath) {
    this.datapath = datapath;
  }

  /** Makes the controllers reachable from a switch's namespace, and returns their addresses. */
  abstract List<String> createControlNetwork(String switchId, List<Member> members)
      throws IOException;

  @BeforeAll
  void startNetworkAndCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    this.directory = directory;
    testbed = new Testbed(datapath, directory);
    List<Member> members = TestMembers.createMembers(3, "west");
    // The userspace testbed has no network to the controllers; DeploymentIT covers TLS there.
    boolean usesTls = datapath == Datapath.KERNEL;
    Path clusterDirectory = directory.resolve("cluster");
    List<Path> configFiles = ClusterInitializer.initialize(clusterDirectory, members, usesTls);
    if (usesTls) {
      // One test lets s3 claim the dpid of s1.
      SwitchCredentials.issueSharedCertificate(
          clusterDirectory, clusterDirectory.resolve("switch"));
    }
    for (Member member : members) {
      String launcher = System.getProperty("netquorum.home") + "/bin/netquorum";
      controllers.add(
          new ProcessBuilder(
                  launcher, "controller", "--config", configFiles.get(member.id() - 1).toString())
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve(Member.formatId(member.id()) + ".log").toFile())
              .start());
      apiUrls.add(URI.create((usesTls ? "https" : "http") + "://127.0.0.1:" + member.apiPort()));
    }
    Map<String, List<String>> targets = new HashMap<>();
    for (String id : SWITCHES) {
      targets.put(id, createControlNetwork(id, members));
    }
    network = new DiamondNetwork(testbed, datapath, targets);
    var builder = NetquorumClient.newBuilder(apiUrls);
    if (usesTls) {
      builder
          .setAuthorityCertificate(clusterDirectory.resolve("client/authority.pem"))
          .setToken(Files.readString(clusterDirectory.resolve("client/operator.token")).strip());
    }
    client = builder.build();
    waitUntil(client::getStatus, status -> status.getReady());
    client.loadTopology(createTopology());
  }

  @AfterAll
  void stopNetworkAndCluster() throws IOException {
    controllers.forEach(process -> process.destroyForcibly().onExit().join());
    LocalCluster.stop(directory.resolve("cluster")); // Deletes the runtime records.
    try (Testbed _ = testbed;
        NetquorumClient _ = client) {
      if (network != null) {
        for (String id : SWITCHES) {
          Files.writeString(
              directory.resolve(id + ".log"), testbed.runScript(id, "cat ovs-vswitchd.log"));
        }
      }
    }
  }

  @BeforeEach
  void waitUntilBothPathsAreUsable() throws Exception {
    if (datapath == Datapath.USERSPACE) {
      testbed.enlargeSwitchBuffers();
    }
    for (URI url : apiUrls) {
      NetquorumClient target = client.withController(url);
      waitUntilHealthy(target);
      waitUntilVerifiedMtu(1526);
      // A link that was down is damped for a while, during which paths avoid it.
      waitUntil(() -> findPreferredPath(target), SHORT_PATH::equals);
    }
    waitUntil(network::listAllRules, List::isEmpty);
  }

  @AfterEach
  void releaseReservationsAndExpectEmptyTables() throws Exception {
    undoChanges();
    client.forEachReservation(reservation -> releaseReservation(client, reservation.getId()));
    waitUntil(network::listAllRules, List::isEmpty);
  }

  @Test
  void matchWithoutVlanCarriesFramesWithUpToTwoTagsUnchangedUntilItIsReleased() throws Exception {
    reservePath("any", 1, TO_H2);
    assertDelivered("h2", createFrame());
    assertDelivered("h2", createFrame(VLAN_7));
    assertDelivered("h2", createFrame(VLAN_7, VLAN_8));
    assertDelivered("h2", createFrame(SERVICE_VLAN_7, VLAN_8));
    releaseReservation(client, "any");
    assertDropped(createFrame());
  }

  @Test
  void frameThatArrivesOverTheFirstLinkOfItsPathIsDelivered() throws Exception {
    Match match = TO_H2.toBuilder().clearInPort().setIpv4Destination(H2_ADDRESS + "/32").build();
    assertEquals(SHORT_PATH, listSwitches(reservePath("returned", 1, match)));
    addForeignRule("s1", "priority=50000,in_port=%d,actions=output:1".formatted(H1_PORT));
    addForeignRule("s2", "ip,in_port=1,actions=in_port");
    assertDelivered("h2", createFrame());
  }

  @Test
  void vlanMatchCarriesOnlyFramesWithThatOuterTag() throws Exception {
    reservePath("vlan", 1, VLAN_7_TO_H2);
    assertDelivered("h2", createFrame(VLAN_7));
    assertDelivered("h2", createFrame(SERVICE_VLAN_7, VLAN_8));
    assertDropped(createFrame());
    assertDropped(createFrame(VLAN_8, VLAN_7));
  }

  @Test
  void bindingLabelCarriesPacketsToTheLocalPortOfTheDestination() throws Exception {
    changeNetwork(
        "s4",
        "ovs-vsctl set bridge s4 other-config:hwaddr=%s; ip address add %s/24 dev s4; ip link set s4 up"
            .formatted(H2_MAC, H2_ADDRESS),
        "ip address flush dev s4");
    int label = client.reserve(createRequest("label", 1).build()).getBindingLabel();
    try (FrameStream _ = startConformingStream(createLabeledFrame(label))) {
      // NoPorts counts the valid datagrams that reached a closed UDP port.
      waitUntil(
          () -> testbed.runScript("s4", "awk '/^Udp: [0-9]/ { print $3 }' /proc/net/snmp"),
          noPorts -> Integer.parseInt(noPorts.strip()) >= 20);
    }
  }

  @Test
  void hostsExchangeDataOverTcp() throws Exception {
    reservePath("forward", 30, TO_H2);
    client.reserve(
        createRequest("reverse", 1)
            .setSource("s4")
            .setDestination("s1")
            .setMatch(Match.newBuilder().setInPort(H2_PORT).setEgressPort(H1_PORT))
            .build());
    testbed.runScript("h2", "iperf3 --server --one-off --daemon");
    waitUntil(() -> testbed.runScript("h2", "ss -ltn"), sockets -> sockets.contains(":5201"));
    String report =
        testbed.runScript("h1", "iperf3 --bytes 1M --window 32K --client " + H2_ADDRESS);
    assertTrue(report.contains("receiver"), report);
  }

  @Test
  void framesOfADownReservationAreDroppedAndNotDeliveredToAWiderMatch() throws Exception {
    client.reserve(createRequest("narrow", 1).setMatch(VLAN_7_TO_H2).setMaxDelayUs(200).build());
    assertEquals(LONG_PATH, listSwitches(reservePath("wide", 10, TO_H3)));
    changeNetwork("s2", "ip link set s2-2 down", "ip link set s2-2 up");
    waitUntil(() -> getReservation(client, "narrow").getState(), ReservationState.DOWN::equals);
    waitUntil(() -> network.listRules("s2"), List::isEmpty);
    assertDropped(createFrame(VLAN_7));
    assertDelivered("h3", createFrame(VLAN_8));

    undoChanges();
    waitUntilInstalled("narrow", SHORT_PATH);
    assertDelivered("h2", createFrame(VLAN_7));
  }

  /** The regression test of WRONG-55. */
  @Test
  void overlappingPrefixesAreAcceptedOnlyOnAFixedVersion() throws Exception {
    setOverlapSupport(false);
    reservePath("wide", 1, TO_H3.toBuilder().setIpv4Destination("198.51.100.0/24").build());
    Match narrow = TO_H2.toBuilder().setIpv4Destination(H2_ADDRESS + "/32").build();
    String version = testbed.runScript("s1", "ovs-vswitchd --version");
    if (version.matches("(?s).*\\(Open vSwitch\\) (2\\.|3\\.[0-4]\\.).*")) {
      NetquorumException refusal =
          assertThrows(NetquorumException.class, () -> reservePath("narrow", 1, narrow));
      assertEquals(Reason.MATCH_CONFLICT, refusal.getReason());
      assertTrue(refusal.getMessage().contains("WRONG-55"), refusal.getMessage());
    } else {
      reservePath("narrow", 1, narrow);
    }
  }

  void setOverlapSupport(boolean isSupported) {
    Node.Builder source = Node.newBuilder().setId("s1").setSupportsOverlappingPrefixes(isSupported);
    client.loadTopology(Topology.newBuilder().addNodes(source).build());
  }

  @Test
  void restartedSwitchGivesNoFrameOfANarrowMatchToAWiderOne() throws Exception {
    setOverlapSupport(true);
    reservePath("wide", 1, TO_H3);
    // Several wider matches make it unlikely that an arbitrary order starts with the narrow one.
    for (int prefixLength = 22; prefixLength < 28; prefixLength++) {
      reservePath(
          "prefix" + prefixLength,
          1,
          TO_H3.toBuilder().setIpv4Destination("198.51.100.0/" + prefixLength).build());
    }
    reservePath(
        "narrow", 1, VLAN_7_TO_H2.toBuilder().setIpv4Destination(H2_ADDRESS + "/32").build());
    try (FrameStream stream = startConformingStream(createFrame(VLAN_7))) {
      // The table accepts only the static rules and one more, so a wrong order would misdeliver
      // persistently.
      limitRuleCount("s1", network.listStaticRules("s1").size() + 1);
      network.killSwitchDaemon("s1");
      network.startSwitchDaemon("s1");
      waitUntilReported("s1", "refused a rule");
      List<String> rules = network.listFlows("s1");
      assertTrue(rules.size() == 1 && rules.getFirst().contains("dl_vlan=7"), rules.toString());

      undoChanges();
      waitUntilHealthy(client);
      for (String id : List.of("narrow", "wide")) {
        waitUntil(() -> getReservation(client, id).getState(), ReservationState.INSTALLED::equals);
      }
      assertDelivered("h3", createFrame(VLAN_8));
      int receivedCount = stream.countFrames().getReceivedCount("h2");
      waitUntil(stream::countFrames, counts -> counts.getReceivedCount("h2") > receivedCount);
      assertEquals(Set.of("h2"), stream.countFrames().receivedCounts().keySet());
    }
  }

  @Test
  void meterLimitsFramesToTheBandwidthOfADecrease() throws Exception {
    reservePath("metered", 30, H4_TO_H3);
    resizeReservation("metered", 1);
    long startNanos = System.nanoTime();
    try (FrameStream stream =
        testbed.startStream("h4", createFrame(), EXCESSIVE_FRAMES_PER_SECOND)) {
      waitUntilSent(stream, 1200);
      assertWithinRate(stream, 1, 1, startNanos);
      // A pause of the sender or of the switch distorts single measurements.
      waitUntil(
          () -> client.getUsage(GetUsageRequest.newBuilder().setId("metered").build()),
          usage -> Math.abs(usage.getRateMbps() - 1) < 0.25 && usage.getDroppedMbps() > 0);
    }
  }

  @Test
  void conformingReservationLosesNothingToTheBurstAndResizesOfAnother() throws Exception {
    assertEquals(SHORT_PATH, listSwitches(reservePath("conforming", 1, VLAN_7_TO_H2)));
    assertEquals(SHORT_PATH, listSwitches(reservePath("excessive", 2, H4_TO_H3)));
    long startNanos = System.nanoTime();
    try (FrameStream conforming = startConformingStream(createFrame(VLAN_7));
        FrameStream excessive =
            testbed.startStream("h4", createFrame(), EXCESSIVE_FRAMES_PER_SECOND)) {
      waitUntilSent(excessive, 1000);
      assertWithinRate(excessive, 2, 1, startNanos);
      for (int bandwidthMbps : List.of(1, 2, 1, 2, 1, 2, 1, 2)) {
        resizeReservation("excessive", bandwidthMbps);
        waitUntilSent(excessive, EXCESSIVE_FRAMES_PER_SECOND / 2);
        // Open vSwitch refills the bucket at each resize; the controller bounds the sum of them.
        assertWithinRate(excessive, 2.02, 4, startNanos);
      }
      excessive.stop();
      stopAndAssertDelivered("h2", conforming);
    }
  }

  @Test
  void conformingReservationLosesNothingToUnreservedTraffic() throws Exception {
    long revision = reservePath("conforming", 1, VLAN_7_TO_H2).getRevision();
    addForeignRule("s1", "in_port=%d,actions=output:1".formatted(H4_PORT));
    try (FrameStream conforming = startConformingStream(createFrame(VLAN_7));
        FrameStream _ = testbed.startStream("h4", createFrame(), EXCESSIVE_FRAMES_PER_SECOND)) {
      waitUntil(
          () -> testbed.runScript("s1", "tc -s class show dev s1-1 classid 1:1"),
          statistics -> statistics.matches("(?s).*dropped \\d{4,}.*"));
      stopAndAssertDelivered("h2", conforming);
    }
    assertEquals(revision, getReservation(client, "conforming").getRevision());
  }

  /** A link that loses five probes becomes suspect. */
  @Test
  void probesAreNotDisplacedByUnreservedTraffic() throws Exception {
    int probeCount = 50;
    addForeignRule("s1", "in_port=%d,actions=output:1".formatted(H4_PORT));
    addForeignRule("s2", "priority=60100,dl_type=0x88b5,dl_dst=06:00:00:00:00:07,actions=drop");
    try (FrameStream _ = testbed.startStream("h4", createFrame(), EXCESSIVE_FRAMES_PER_SECOND)) {
      waitUntil(
          () -> testbed.runScript("s1", "tc -s class show dev s1-1 classid 1:1"),
          statistics -> statistics.matches("(?s).*dropped \\d{3,}.*"));
      testbed.runScript(
          "s1",
          "for _ in {1..%d}; do ovs-ofctl -O OpenFlow13 packet-out s1 %s; done"
              .formatted(
                  probeCount,
                  "controller set_queue:1,output:1 06000000000702000000000188b5"
                      + "00".repeat(46)));
      waitUntil(
          () -> network.runOfctl("s2", "dump-aggregate s2 dl_dst=06:00:00:00:00:07").toString(),
          reply -> reply.contains("packet_count=" + probeCount + " "));
    }
  }

  @Test
  void moveLosesNoFrameAndKeepsTheOldPathUntilFlowCachesAreUpdated() throws Exception {
    assertEquals(SHORT_PATH, listSwitches(reservePath("moved", 3, TO_H2)));
    try (FrameStream stream =
        testbed.startStream("h1", createFrame(), 2 * CONFORMING_FRAMES_PER_SECOND)) {
      waitUntilSent(stream, 50);
      assertEquals(LONG_PATH, listSwitches(resizeReservation("moved", 4)));
      waitUntil(() -> network.listFlows("s2"), List::isEmpty);
      // This cache is small and is updated at once, so the ingress rule's age shows the margin.
      assertMinimumRuleAge("s1", REVALIDATION_SECONDS);
      waitUntilSent(stream, 50);
      stopAndAssertDelivered("h2", stream);
    }
  }

  /**
   * Each frame is sent right after a reply, and has a cached flow with the previous outcome. The
   * property {@code cachedFlowCount} selects a larger cache, for a measurement.
   */
  @Test
  void noFrameAfterAReplyTakesAnOldRuleOfALargeFlowCache() throws Exception {
    int flowCount =
        Integer.getInteger("cachedFlowCount", datapath == Datapath.KERNEL ? 2000 : 10_000);
    // With the defaults, Open vSwitch evicts idle flows, and slow ones instead of revalidating
    // them.
    changeNetwork(
        "s1",
        "ovs-vsctl set open_vswitch . other-config:max-idle=600000 other-config:max-revalidator=5000 other-config:n-revalidator-threads=1",
        "ovs-vsctl remove open_vswitch . other-config max-idle max-revalidator n-revalidator-threads; ovs-appctl -t $PWD/control.sock revalidator/purge");
    addForeignRule(
        "s1", "table=100,udp,in_port=%d,actions=move:udp_src->reg0[0..15]".formatted(H4_PORT));
    fillFlowCache(flowCount);
    // Each change empties the cache of a switch with a purge rule, so only defective ones have it.
    boolean isPurged =
        datapath != Datapath.KERNEL
            && testbed
                .runScript("s1", "ovs-vswitchd --version")
                .matches("(?s).* (2\\.17\\.[0-7]|3\\.0\\.[0-4]|3\\.1\\.[0-2]|3\\.2\\.0)\\s.*");
    assertEquals(isPurged, network.listStaticRules("s1").toString().contains("pkt_mark"));
    List<Long> installationMillis = new ArrayList<>();
    for (int vlan = 1; vlan <= 10; vlan++) {
      byte[] frame = createFrame("8100%04x".formatted(vlan));
      assertDropped(frame);
      if (isPurged) {
        fillFlowCache(flowCount);
      }
      long startNanos = System.nanoTime();
      ReserveRequest request =
          createRequest("cached", 1).setMatch(TO_H2.toBuilder().setVlan(vlan)).build();
      assertConfirmed(() -> client.reserve(request).getState() == ReservationState.INSTALLED);
      installationMillis.add((System.nanoTime() - startNanos) / 1_000_000);
      assertDelivered("h2", frame);
      if (isPurged) {
        fillFlowCache(flowCount);
      }
      ReleaseRequest release =
          ReleaseRequest.newBuilder().setId("cached").setRequestId(vlan).build();
      assertConfirmed(() -> client.release(release).getConfirmed());
      assertDropped(frame);
    }
    if (isPurged) {
      assertTrue(
          network.countCachedFlows("s1") < flowCount, "unexpected pass of known issue OUTAGE-610");
      // No purge may follow without a change.
      fillFlowCache(flowCount);
      testbed.runScript(
          "s1", "for round in {1..10}; do ovs-appctl -t $PWD/control.sock revalidator/wait; done");
    }
    assertTrue(network.countCachedFlows("s1") >= flowCount, "the cache has lost flows");
    System.out.printf(
        "INSTALLED with %d cached flows after %s ms%n", flowCount, installationMillis);
  }

  /** On the kernel's emulated processor, two rounds can outlast the wait of one call. */
  private void assertConfirmed(Callable<Boolean> write) throws Exception {
    if (datapath == Datapath.KERNEL) {
      waitUntil(write, Boolean.TRUE::equals);
    } else {
      assertTrue(write.call(), "the first reply is not confirmed");
    }
  }

  private void fillFlowCache(int flowCount) {
    for (int attempt = 0; network.countCachedFlows("s1") < flowCount; attempt++) {
      assertTrue(attempt < 30, "cached flows: " + network.countCachedFlows("s1"));
      testbed.sendFlows("h4", flowCount);
      // Each round raises the limit of the cache by 1,000 flows.
      testbed.runScript(
          "s1",
          "for round in {1..10}; do ovs-ofctl -O OpenFlow13 del-flows s1 table=200; ovs-appctl -t $PWD/control.sock revalidator/wait; done");
    }
  }

  @Test
  void silentLossInOneDirectionIsRepaired() throws Exception {
    assertRestoredAfter(() ->
        changeNetwork(
            "s2",
            """
            ip link set lo up
            tc qdisc add dev s2-2 clsact
            tc filter add dev s2-2 egress u32 match u32 0 0 action mirred egress redirect dev lo
            """,
            "tc qdisc delete dev s2-2 clsact"));
  }

  @Test
  void deadTransitDaemonIsRoutedAround() throws Exception {
    assertRestoredAfter(() -> {
      network.killSwitchDaemon("s2");
      repairs.add(() -> network.startSwitchDaemon("s2"));
    });
  }

  @Test
  void switchThatRefusesRulesIsRoutedAround() throws Exception {
    limitRuleCount("s2", 0);
    client.reserve(
        createRequest("first", 1).setMatch(TO_H2).setWaitFor(ReservationState.COMMITTED).build());
    waitUntilInstalled("first", LONG_PATH);
    assertDelivered("h2", createFrame());
    assertEquals(LONG_PATH, listSwitches(reservePath("second", 1, VLAN_7_TO_H2)));
  }

  @Test
  void secondSwitchWithTheSameDpidIsReportedAndGetsNoRule() throws Exception {
    reservePath("earlier", 1, TO_H3);
    network.addBridge("s3", "duplicate", 1);
    repairs.add(() -> testbed.runScript("s3", "ovs-vsctl del-br duplicate"));
    waitUntilReported("s1", "dpid");
    assertDelivered("h3", createFrame());
    assertEquals(List.of(), network.runOfctl("s3", "--no-stats dump-flows duplicate"));

    undoChanges();
    waitUntil(() -> findPreferredPath(client), SHORT_PATH::equals);
    reservePath("later", 1, VLAN_7_TO_H2);
    assertDelivered("h2", createFrame(VLAN_7));
  }

  @Test
  void foreignRuleLosesAtTheDefaultPriorityAndIsReportedAtAHigherOne() throws Exception {
    reservePath(
        "prefix",
        1,
        TO_H2.toBuilder()
            .setIpv4Source("198.51.100.0/24")
            .setIpv4Destination("198.51.96.0/20")
            .build());
    addForeignRule("s1", "in_port=%d,actions=output:%d".formatted(H1_PORT, H4_PORT));
    assertDelivered("h2", createFrame());
    addForeignRule("s1", "priority=50000,in_port=%d,actions=output:%d".formatted(H1_PORT, H4_PORT));
    waitUntilReported("s1", "50000");
    reservePath("other", 1, H4_TO_H3);
    waitUntil(() -> listFaults("prefix"), List.of(ReservationFault.Reason.FOREIGN_RULE)::equals);
    assertEquals(List.of(), listFaults("other"));
    assertEquals(2, moveForeignRules(client, "s1"));
    waitUntil(() -> listFaults("prefix"), List::isEmpty);
    assertDelivered("h2", createFrame());
  }

  @Test
  void handoffTableGetsUnreservedFramesAndOnlyTheLabelsOfAnEntryRule() throws Exception {
    int label = client.reserve(createRequest("released", 1).build()).getBindingLabel();
    releaseReservation(client, "released");
    reservePath("vlan", 1, VLAN_7_TO_H2);
    addForeignRule("s1", "table=100,priority=65535,actions=output:%d".formatted(H4_PORT));
    assertDelivered("h2", createFrame(VLAN_7));
    assertDelivered("h4", createFrame());
    assertDropped(createLabeledFrame(label));
    addForeignRule(
        "s1",
        "priority=39950,in_port=%d,mpls,mpls_label=77,actions=goto_table:100".formatted(H1_PORT));
    assertDelivered("h4", createLabeledFrame(77));
    assertDropped(createLabeledFrame(78));
    assertEquals(0, moveForeignRules(client, "s1"));
    assertEquals(List.of(), client.getStatus().getProblemsList());
  }

  @Test
  void laterForeignRuleOfTableZeroGetsNoUnknownLabel() throws Exception {
    addForeignRule("s1", "priority=100,mpls,actions=output:%d".formatted(H4_PORT));
    addForeignRule("s1", "priority=0,actions=output:%d".formatted(H4_PORT));
    assertDropped(createLabeledFrame(700_000));
    waitUntilReported("s1", "2 rules of other writers");
    waitUntil(
        () -> network.listStaticRules("s1").toString(), rules -> !rules.contains("goto_table:100"));
    assertDropped(createLabeledFrame(700_000));
    assertDelivered("h4", createFrame());
  }

  @Test
  void moveRefusesRulesWhoseBehaviorItCannotPreserve() throws Exception {
    addForeignRule("s1", "priority=1,actions=output:%d".formatted(H4_PORT));
    addForeignRule("s1", "priority=2,arp,idle_timeout=600,actions=drop");
    addForeignRule("s1", "priority=3,ipv6,actions=resubmit:4");
    List<String> rules = network.listFlows("s1");
    NetquorumException refusal =
        assertThrows(NetquorumException.class, () -> moveForeignRules(client, "s1"));
    assertEquals(Reason.INVALID_ARGUMENT, refusal.getReason());
    assertTrue(
        refusal
            .getMessage()
            .matches(".*priority 2.*timeout.*priority 3.*returns packets to table 0.*"),
        refusal.getMessage());
    assertEquals(rules, network.listFlows("s1"));
  }

  @Test
  void upgradeAndMoveOfSharedTablesLoseNoFrameAndNoForeignRule() throws Exception {
    leaveRoomForOneLabel();
    reservePath("reserved", 1, VLAN_7_TO_H2);
    Map<FrameStream, String> hostsByStream = new HashMap<>();
    runWhileControllersArePaused(() -> {
      LegacyTables.revertTransitRules(network, "s2");
      // Release 0.3.0 had only this static rule.
      SWITCHES.forEach(
          id -> network.runOfctl(id, "del-flows %s %s/-1".formatted(id, STATIC_COOKIE)));
      network.runOfctl(
          "s1", "add-flow s1 %s,priority=8,mpls,actions=drop".formatted(STATIC_COOKIE));
      hostsByStream.putAll(startTrafficOfAnotherWriter());
    });
    assertForeignRulesSurviveAndMove(hostsByStream);
  }

  /** Fills table 0 of s1 as release 0.3.0 allowed, and returns streams through each rule. */
  Map<FrameStream, String> startTrafficOfAnotherWriter() throws Exception {
    changeNetwork(
        "s1",
        "ovs-ofctl -O OpenFlow13 add-meter s1 meter=500,kbps,band=type=drop,rate=9000",
        "ovs-ofctl -O OpenFlow13 del-meter s1 meter=500");
    for (String rule :
        List.of(
            "priority=0,actions=output:%2$d",
            "priority=1,vlan_tci=0x1000/0x1000,actions=drop",
            "priority=5,udp,dl_vlan=8,nw_dst=198.0.100.0/255.0.255.0,actions=meter:500,goto_table:1",
            "priority=9,in_port=%1$d,mpls,mpls_label=700000,actions=output:%2$d",
            "table=1,actions=output:%2$d")) {
      addForeignRule("s1", rule.formatted(H1_PORT, H4_PORT));
    }
    assertDelivered("h4", createLabeledFrame(700_000));
    Map<FrameStream, String> hostsByStream =
        Map.of(
            startConformingStream(createFrame(VLAN_7)), "h2",
            startConformingStream(createFrame()), "h4",
            startConformingStream(createFrame(VLAN_8)), "h4",
            startConformingStream(createLabeledFrame(700_000)), "h4",
            startConformingStream(createFrame("81000009")), NO_HOST,
            startConformingStream(createLabeledFrame(700_001)), NO_HOST);
    hostsByStream.keySet().forEach(stream -> repairs.add(stream::stop));
    return hostsByStream;
  }

  void assertForeignRulesSurviveAndMove(Map<FrameStream, String> hostsByStream) throws Exception {
    List<String> rules = network.listRules("s1");
    waitUntilReported("s1", "4 rules of other writers");
    waitUntil(() -> network.listFlows("s2").toString(), text -> text.contains("clone(decap())"));
    waitUntil(
        () -> network.listStaticRules("s4").toString(), text -> text.contains("goto_table:100"));
    FrameStream anyStream = hostsByStream.keySet().iterator().next();
    waitUntilSent(anyStream, 2 * CONFORMING_FRAMES_PER_SECOND);
    assertEquals(rules, network.listRules("s1"));
    assertEquals(List.of(), getReservation(client, "reserved").getFaultsList());

    List<Integer> movedCounts = new ArrayList<>();
    for (URI url : apiUrls) {
      movedCounts.add(moveForeignRules(client.withController(url), "s1"));
    }
    assertEquals(List.of(4, 0, 0), movedCounts);
    assertEquals(4, network.runOfctl("s1", "--no-stats dump-flows s1 table=100").size());
    assertEquals(1, network.runOfctl("s1", "--no-stats dump-flows s1 table=0,cookie=0/-1").size());
    waitUntil(
        () -> network.listStaticRules("s1").toString(), text -> !text.contains("priority=8,"));
    waitUntilSent(anyStream, CONFORMING_FRAMES_PER_SECOND);
    for (var entry : hostsByStream.entrySet()) {
      if (entry.getValue().equals(NO_HOST)) {
        assertEquals(Map.of(), entry.getKey().countFrames().receivedCounts());
      } else {
        stopAndAssertDelivered(entry.getValue(), entry.getKey());
      }
    }
  }

  @Test
  void tablesOfTheFirstReleaseAreConvertedWithoutLosingOrMisdeliveringAFrame() throws Exception {
    leaveRoomForOneLabel();
    setOverlapSupport(true);
    reservePath("wide", 1, TO_H3);
    reservePath("narrow", 1, TO_H2.toBuilder().setIpv4Destination(H2_ADDRESS + "/32").build());
    List<String> currentRules = network.listAllRules();
    List<FrameStream> streams = new ArrayList<>();
    runWhileControllersArePaused(() -> {
      SWITCHES.forEach(id -> LegacyTables.revertTables(network, id));
      assertEquals(
          List.of(), network.listAllRules().stream().filter(currentRules::contains).toList());
      streams.add(startConformingStream(createFrame()));
      repairs.add(streams.getFirst()::stop);
      waitUntilSent(streams.getFirst(), 20);
    });
    FrameStream stream = streams.getFirst();
    waitUntil(network::listAllRules, currentRules::equals);
    waitUntilSent(stream, 50);
    stopAndAssertDelivered("h2", stream);
    assertDelivered("h2", createFrame(VLAN_7));
  }

  /** Lowers an MTU of the short path to that of release 0.1.0, so its paths get per-hop rules. */
  void leaveRoomForOneLabel() throws Exception {
    setMtuOfShortPath(1504);
    repairs.add(() -> setMtuOfShortPath(1530));
    waitUntilVerifiedMtu(0);
    waitUntil(() -> findPreferredPath(client), SHORT_PATH::equals);
    waitUntil(network::listAllRules, List::isEmpty);
  }

  /** A loss of the carrier makes both ends probe the link again. */
  private void setMtuOfShortPath(int mtuBytes) {
    testbed.runScript(
        "s2", "ip link set s2-2 down; ovs-vsctl set interface s2-2 mtu_request=" + mtuBytes);
    testbed.runScript("s4", "ovs-vsctl set interface s4-1 mtu_request=" + mtuBytes);
    testbed.runScript("s2", "ip link set s2-2 up");
  }

  /** Waits until each controller has {@code expectedBytes} as the least MTU of verified links. */
  private void waitUntilVerifiedMtu(int expectedBytes) throws Exception {
    for (URI url : apiUrls) {
      waitUntil(
          () ->
              client
                  .withController(url)
                  .getTopology(ViewRequest.getDefaultInstance())
                  .getLinksList(),
          links ->
              links.stream()
                      .allMatch(link -> link.getVerification() == LinkStatus.Verification.VERIFIED)
                  && links.stream().mapToInt(LinkStatus::getVerifiedMtu).min().orElseThrow()
                      == expectedBytes);
    }
  }

  private void runWhileControllersArePaused(Executable action) throws Exception {
    String processIds =
        String.join(
            " ", controllers.stream().map(process -> String.valueOf(process.pid())).toList());
    assertEquals(0, new ProcessBuilder("bash", "-c", "kill -STOP " + processIds).start().waitFor());
    try {
      assertDoesNotThrow(action);
    } finally {
      new ProcessBuilder("bash", "-c", "kill -CONT " + processIds).start().waitFor();
    }
  }

  private static int moveForeignRules(NetquorumClient target, String switchId) {
    return target
        .moveForeignRules(MoveForeignRulesRequest.newBuilder().setId(switchId).build())
        .getRuleCount();
  }

  static ReserveRequest.Builder createRequest(String id, long bandwidthMbps) {
    return ReserveRequest.newBuilder()
        .setId(id)
        .setSource("s1")
        .setDestination("s4")
        .setBandwidthMbps(bandwidthMbps)
        .setAllowOverlap(true)
        .setMaxDelayUs(10_000);
  }

  static Reservation getReservation(NetquorumClient target, String id) {
    return target.getReservation(GetReservationRequest.newBuilder().setId(id).build());
  }

  static void releaseReservation(NetquorumClient target, String id) {
    target.release(ReleaseRequest.newBuilder().setId(id).build());
  }

  Reservation reservePath(String id, long bandwidthMbps, Match match) {
    Reservation reservation =
        client.reserve(createRequest(id, bandwidthMbps).setMatch(match).build());
    assertEquals(ReservationState.INSTALLED, reservation.getState());
    return reservation;
  }

  /** Runs {@code script} now, and {@code repairScript} after the test at the latest. */
  void changeNetwork(String switchId, String script, String repairScript) {
    testbed.runScript(switchId, script);
    repairs.add(() -> testbed.runScript(switchId, repairScript));
  }

  /** Asserts that a reservation delivers frames on the long path after {@code failure} at s2. */
  void assertRestoredAfter(Runnable failure) throws Exception {
    assertEquals(SHORT_PATH, listSwitches(reservePath("restored", 1, TO_H2)));
    failure.run();
    waitUntilInstalled("restored", LONG_PATH);
    assertDelivered("h2", createFrame());
  }

  void assertDelivered(String host, byte[] frame) throws Exception {
    try (FrameStream stream = startConformingStream(frame)) {
      waitUntilSent(stream, 10);
      stopAndAssertDelivered(host, stream);
    }
  }

  void assertMinimumRuleAge(String switchId, double minimumSeconds) {
    for (String rule : network.runOfctl(switchId, "--stats --sort dump-flows " + switchId)) {
      if (rule.contains(DiamondNetwork.SENTINEL_MATCH)) {
        continue; // Each confirmation replaces two.
      }
      double ageSeconds = Double.parseDouble(rule.replaceAll(".*duration=([0-9.]+)s.*", "$1"));
      assertTrue(ageSeconds >= minimumSeconds, "younger than " + minimumSeconds + " s: " + rule);
    }
  }

  /** Asserts that only {@code host} has received the stream, completely and unchanged. */
  static void stopAndAssertDelivered(String host, FrameStream stream) throws Exception {
    stream.stop();
    int sentCount = stream.countFrames().sentCount();
    FrameCounts expected = new FrameCounts(sentCount, Map.of(host, sentCount), 0);
    assertDoesNotThrow(
        () -> waitUntil(stream::countFrames, expected::equals), stream::describeLoss);
  }

  void assertDropped(byte[] frame) throws Exception {
    try (FrameStream stream = startConformingStream(frame)) {
      waitUntilSent(stream, 30);
      assertEquals(Map.of(), stream.countFrames().receivedCounts());
    }
  }

  /**
   * Asserts that h3 has received some frames, and at most the rate and {@code burstCount} bursts.
   */
  private static void assertWithinRate(
      FrameStream stream, double rateMbps, int burstCount, long startNanos) {
    long receivedBits = 8L * PACKET_BYTES * stream.countFrames().getReceivedCount("h3");
    double allowedBits =
        rateMbps * (System.nanoTime() - startNanos) / 1000 + (double) burstCount * METER_BURST_BITS;
    assertTrue(
        receivedBits > 0 && receivedBits <= allowedBits,
        receivedBits + " bits received, " + allowedBits + " allowed");
  }

  FrameStream startConformingStream(byte[] frame) {
    return testbed.startStream("h1", frame, CONFORMING_FRAMES_PER_SECOND);
  }

  static void waitUntilSent(FrameStream stream, int additionalCount) throws Exception {
    int expectedCount = stream.countFrames().sentCount() + additionalCount;
    waitUntil(stream::countFrames, counts -> counts.sentCount() >= expectedCount);
  }

  void waitUntilInstalled(String id, List<String> expectedPath) throws Exception {
    waitUntil(
        () -> getReservation(client, id),
        reservation ->
            reservation.getState() == ReservationState.INSTALLED
                && listSwitches(reservation).equals(expectedPath));
  }

  /** Waits until each controller lists a problem that names the switch and {@code keyword}. */
  private void waitUntilReported(String switchId, String keyword) throws Exception {
    for (URI url : apiUrls) {
      try {
        waitUntil(
            () -> client.withController(url).getStatus().getProblemsList(),
            problems ->
                problems.stream()
                    .anyMatch(text -> text.contains(switchId) && text.contains(keyword)));
      } catch (AssertionError timeout) {
        String tables =
            testbed.runScript(
                switchId,
                "ovs-vsctl list flow_table; ovs-ofctl -O OpenFlow13 dump-flows " + switchId);
        throw new AssertionError(
            "%s does not report %s:%n%s".formatted(url, switchId, tables), timeout);
      }
    }
  }

  private static void waitUntilHealthy(NetquorumClient target) throws Exception {
    waitUntil(
        () -> target.getTopology(ViewRequest.getDefaultInstance()).getLinksList(),
        links -> links.stream().allMatch(link -> link.getState() == LinkStatus.State.UP));
    waitUntil(() -> target.getStatus().getProblemsList(), List::isEmpty);
  }

  /**
   * Table 0 and the label table keep their rules, and refuse new ones above {@code maxRuleCount}.
   */
  private void limitRuleCount(String switchId, int maxRuleCount) {
    changeNetwork(
        switchId,
        "ovs-vsctl --id=@table create flow_table flow_limit=%d overflow_policy=refuse -- set bridge %s flow_tables:0=@table flow_tables:93=@table"
            .formatted(maxRuleCount, switchId),
        "ovs-vsctl clear bridge %s flow_tables".formatted(switchId));
  }

  void addForeignRule(String switchId, String rule) {
    network.runOfctl(switchId, "add-flow %s '%s'".formatted(switchId, rule));
    for (int table : List.of(0, 1, 100)) {
      repairs.add(() ->
          network.runOfctl(
              switchId, "del-flows %s table=%d,cookie=0/-1".formatted(switchId, table)));
    }
  }

  List<ReservationFault.Reason> listFaults(String id) {
    return getReservation(client, id).getFaultsList().stream()
        .map(ReservationFault::getReason)
        .toList();
  }

  void undoChanges() {
    while (!repairs.isEmpty()) {
      repairs.removeLast().run();
    }
  }

  Reservation resizeReservation(String id, long bandwidthMbps) {
    return client.resize(
        ResizeRequest.newBuilder().setId(id).setBandwidthMbps(bandwidthMbps).build());
  }

  static List<String> findPreferredPath(NetquorumClient target) {
    Reservation probe = target.reserve(createRequest("probe", 1).build());
    releaseReservation(target, "probe");
    return listSwitches(probe);
  }

  static List<String> listSwitches(Reservation reservation) {
    return reservation.getPathList().stream().map(Hop::getSwitch).toList();
  }
}
