package org.netquorum.openvswitch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.openvswitch.Frames.createFrame;
import static org.netquorum.operations.Polling.waitUntil;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.DiscoveredLinks;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Link;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.LinkStatus.Verification;
import org.netquorum.api.Match;
import org.netquorum.api.Node;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Topology;
import org.netquorum.api.ViewRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.init.ClusterInitializer;
import org.netquorum.local.LocalCluster;
import org.netquorum.local.TestMembers;
import org.netquorum.model.Member;
import org.netquorum.openvswitch.Testbed.FrameStream;

/**
 * Link probes and discovery with real packets. The bridge {@code panel} has no controller, and acts
 * as a patch panel, so a test can change the cabling without any loss of carrier.
 *
 * <pre>
 * h1 -(10) s1 (1)- 11 panel 21 -(1) s2 (10)- h2
 * h4 -(11)    (2)- 12       22 -(2)    (11)- h3
 * </pre>
 */
@Tag("datapath")
class CablingTest {
  private static final String NAMESPACE = "switches";
  private static final int FRAMES_PER_SECOND = 70;

  private final List<Process> controllers = new ArrayList<>();
  private final OpenFlowRelay relay = new OpenFlowRelay();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private Testbed testbed;
  private NetquorumClient client;

  @BeforeEach
  void startNetworkAndCluster() throws Exception {
    testbed = new Testbed(Datapath.USERSPACE, directory);
    List<Member> members = TestMembers.createMembers(3, "west");
    List<Path> configFiles =
        ClusterInitializer.initialize(directory.resolve("cluster"), members, false);
    List<URI> apiUrls = new ArrayList<>();
    List<String> targets = new ArrayList<>();
    for (Member member : members) {
      String id = Member.formatId(member.id());
      controllers.add(
          new ProcessBuilder(
                  System.getProperty("netquorum.home") + "/bin/netquorum",
                  "controller",
                  "--config",
                  configFiles.get(member.id() - 1).toString())
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve(id + ".log").toFile())
              .start());
      apiUrls.add(URI.create("http://127.0.0.1:" + member.apiPort()));
      Path socketFile = Files.createDirectories(directory.resolve(NAMESPACE)).resolve(id + ".sock");
      relay.listen(socketFile, member);
      targets.add("unix:" + socketFile);
    }
    createBridges();
    connectPanel(21, 22);
    client = NetquorumClient.newBuilder(apiUrls).build();
    waitUntil(client::getStatus, status -> status.getReady());
    runScript(
        "for name in s1 s2; do ovs-vsctl set-controller $name %s; done"
            .formatted(String.join(" ", targets)));
  }

  @AfterEach
  void stopNetworkAndCluster() throws Exception {
    controllers.forEach(process -> process.destroyForcibly().onExit().join());
    LocalCluster.stop(directory.resolve("cluster"));
    try (Testbed _ = testbed;
        OpenFlowRelay _ = relay;
        NetquorumClient _ = client) {}
  }

  /** A per-hop rule matches its link, and a shared rule any link of its switch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void swappedCablesMisdeliverNothingAndAreReported(boolean hasSegments) throws Exception {
    if (hasSegments) {
      loadVerifiedTopology();
    } else {
      runScript("for port in 1 2; do ovs-vsctl set interface s1-$port mtu_request=1504; done");
      loadVerifiedTopology(List.of(0, 0));
    }
    assertEquals(1, reservePath("first", 10, 10).getPath(0).getOutPort());
    assertEquals(2, reservePath("second", 11, 10).getPath(0).getOutPort());
    assertEquals(Set.of("h2"), listReceivers("h1"));
    assertEquals(Set.of("h3"), listReceivers("h4"));

    connectPanel(12, 11); // Both cables lead back to s1.
    assertEquals(Set.of(), listReceivers("h1"));
    assertEquals(Set.of(), listReceivers("h4"));

    connectPanel(22, 21);
    assertEquals(hasSegments ? Set.of("h2") : Set.of(), listReceivers("h1"));
    assertEquals(hasSegments ? Set.of("h3") : Set.of(), listReceivers("h4"));

    runScript("ip link set p-11 down; sleep 0.2; ip link set p-11 up");
    waitUntilVerification(Verification.MISCABLED, Verification.MISCABLED);
    waitUntil(
        () -> client.getStatus().getProblemsList().toString(),
        text -> text.contains("s1 is miscabled: port 1 leads to s2:2 instead of s2:1"));
    waitUntil(() -> getReservation("first").getState(), ReservationState.DOWN::equals);
    assertEquals(List.of("s1:1 s2:2", "s1:2 s2:1"), formatLinks(client.discoverLinks()));

    connectPanel(21, 22);
    waitUntil(() -> getReservation("first").getState(), ReservationState.INSTALLED::equals);
    waitUntil(() -> client.getStatus().getProblemsList(), List::isEmpty);
    assertEquals(Set.of("h2"), listReceivers("h1"));
  }

  /** The reconnection starts a round of probes, which would otherwise take up to a minute. */
  @Test
  void pathLeavesALinkThatDropsEverything() throws Exception {
    loadVerifiedTopology();
    assertEquals(1, reservePath("moved", 10, 1).getPath(0).getOutPort());

    runScript(
        "ovs-ofctl del-flows panel in_port=11; ovs-appctl -t $PWD/control.sock bridge/reconnect s1");

    waitUntilVerification(Verification.SUSPECT, Verification.VERIFIED);
    waitUntil(
        () -> getReservation("moved"),
        moved ->
            moved.getState() == ReservationState.INSTALLED && moved.getPath(0).getOutPort() == 2);
    assertEquals(Set.of("h2"), listReceivers("h1"));
  }

  @Test
  void probeFramesOfAHostReachNoControllerAndNoLink() throws Exception {
    loadVerifiedTopology();
    runScript("ovs-ofctl -O OpenFlow13 add-flow s1 table=100,actions=NORMAL");
    long linkFrameCount =
        countProbeFrames("s1", ",in_port=1") + countProbeFrames("s2", ",in_port=1");
    for (String destination : List.of("034e51000001", "020000000000")) {
      byte[] frame = HexFormat.of().parseHex(destination + "02000000000188b5" + "00".repeat(46));
      try (FrameStream stream = testbed.startStream("h1", frame, 1000)) {
        waitUntil(stream::countFrames, counts -> counts.sentCount() >= 500);
        assertEquals(0, stream.countFrames().getReceivedCount("h4"));
      }
    }

    waitUntil(() -> countProbeFrames("s1", ""), count -> count >= 1000);
    // One more round of each end may have run.
    assertTrue(
        countProbeFrames("s1", ",in_port=1") + countProbeFrames("s2", ",in_port=1") - linkFrameCount
            < 30);
  }

  @Test
  void unknownNetworkIsDiscoveredAndKeepsItsRules() throws Exception {
    runScript(
        "ovs-ofctl -O OpenFlow13 add-flow s1 priority=60002,dl_type=0x88b5,dl_dst=06:00:00:00:00:01,actions=drop");
    String listing =
        "for name in s1 s2; do ovs-ofctl -O OpenFlow13 --no-stats dump-flows $name; done";
    String rules = runScript(listing);

    waitUntil(client::discoverLinks, found -> found.getNodesCount() == 2);
    DiscoveredLinks discovered = client.discoverLinks();

    assertEquals(
        List.of(
            "dpid-0000000000000001:1 dpid-0000000000000002:1",
            "dpid-0000000000000001:2 dpid-0000000000000002:2"),
        formatLinks(discovered));
    assertEquals(5210, discovered.getLinks(0).getCapacityMbps());
    assertEquals(List.of(), discovered.getSkippedSwitchesList());
    waitUntil(() -> runScript(listing), rules::equals);
    assertEquals(0, client.getInventory().getNodesCount());
  }

  private void createBridges() {
    runScript(
        """
        ovsdb-tool create conf.db /usr/share/openvswitch/vswitch.ovsschema
        ovsdb-server conf.db --remote=punix:db.sock --detach --no-chdir -vsyslog:off
        ovs-vsctl --no-wait init
        ovs-vswitchd --pidfile --log-file --detach --unixctl=control.sock -vsyslog:off
        ovs-vsctl add-br panel -- set bridge panel datapath_type=netdev fail_mode=secure
        for index in 1 2; do
          ovs-vsctl add-br s$index -- set bridge s$index datapath_type=netdev fail_mode=secure \\
            protocols=OpenFlow13 other-config:datapath-id=000000000000000$index
          for port in 1 2; do
            mtu=$((port == 1 ? 1600 : 1512))
            ip link add s$index-$port mtu $mtu up type veth peer name p-$index$port mtu $mtu
            ip link set p-$index$port up
            ovs-vsctl add-port s$index s$index-$port -- set interface s$index-$port ofport_request=$port \\
              -- add-port panel p-$index$port -- set interface p-$index$port ofport_request=$index$port
          done
        done
        """);
    Map.of("h1", "s1-10", "h4", "s1-11", "h2", "s2-10", "h3", "s2-11")
        .forEach((host, device) -> {
          testbed.runScript(
              host,
              "ip link add eth0 up type veth peer name %s netns %s".formatted(device, NAMESPACE));
          runScript(
              "ip link set %s up; ovs-vsctl add-port %s %1$s -- set interface %1$s ofport_request=%s"
                  .formatted(device, device.substring(0, 2), device.substring(3)));
          testbed.startCapture(host);
        });
  }

  /** Connects the ports 1 and 2 of s1 to these ports of the panel. */
  private void connectPanel(int firstPeer, int secondPeer) {
    runScript(
        """
        printf 'in_port=%%d,actions=%%d\\n' 11 %1$d %1$d 11 12 %2$d %2$d 12 | ovs-ofctl --bundle replace-flows panel -
        ovs-appctl -t $PWD/control.sock revalidator/purge
        """
            .formatted(firstPeer, secondPeer));
  }

  private void loadVerifiedTopology() throws Exception {
    loadVerifiedTopology(List.of(1526, 1512));
  }

  private void loadVerifiedTopology(List<Integer> expectedMtusBytes) throws Exception {
    Topology.Builder topology = Topology.newBuilder();
    for (int index = 1; index <= 2; index++) {
      topology
          .addNodes(Node.newBuilder().setId("s" + index).setDpid(index).setRegion("west"))
          .addLinks(
              Link.newBuilder()
                  .setSource("s1")
                  .setSourcePort(index)
                  .setTarget("s2")
                  .setTargetPort(index)
                  .setCapacityMbps(10)
                  .setDelayUs(100L * index));
    }
    client.loadTopology(topology.build());
    waitUntilVerification(Verification.VERIFIED, Verification.VERIFIED);
    waitUntil(
        () -> listLinks().stream().map(LinkStatus::getVerifiedMtu).toList(),
        expectedMtusBytes::equals);
  }

  private void waitUntilVerification(Verification... expected) throws Exception {
    waitUntil(
        () -> listLinks().stream().map(LinkStatus::getVerification).toList(),
        List.of(expected)::equals);
  }

  private List<LinkStatus> listLinks() {
    return client.getTopology(ViewRequest.newBuilder().setPartial(true).build()).getLinksList();
  }

  private Reservation reservePath(String id, int accessPort, long bandwidthMbps) {
    return client.reserve(
        ReserveRequest.newBuilder()
            .setId(id)
            .setSource("s1")
            .setDestination("s2")
            .setBandwidthMbps(bandwidthMbps)
            .setMaxDelayUs(1000)
            .setMatch(Match.newBuilder().setInPort(accessPort).setEgressPort(accessPort))
            .build());
  }

  private Reservation getReservation(String id) {
    return client.getReservation(GetReservationRequest.newBuilder().setId(id).build());
  }

  private Set<String> listReceivers(String host) throws Exception {
    try (FrameStream stream = testbed.startStream(host, createFrame(), FRAMES_PER_SECOND)) {
      waitUntil(stream::countFrames, counts -> counts.sentCount() >= 50);
      stream.stop();
      Thread.sleep(200); // The other hosts count equal frames.
      return stream.countFrames().receivedCounts().keySet();
    }
  }

  private long countProbeFrames(String bridge, String match) {
    String output =
        runScript(
            "ovs-ofctl -O OpenFlow13 dump-aggregate %s table=0,dl_type=0x88b5%s"
                .formatted(bridge, match));
    return Long.parseLong(output.strip().replaceAll(".*packet_count=(\\d+).*", "$1"));
  }

  private static List<String> formatLinks(DiscoveredLinks discovered) {
    return discovered.getLinksList().stream()
        .map(link ->
            "%s:%d %s:%d"
                .formatted(
                    link.getSource(), link.getSourcePort(), link.getTarget(), link.getTargetPort()))
        .toList();
  }

  private String runScript(String script) {
    return testbed.runScript(NAMESPACE, script);
  }
}
