package org.netquorum.openvswitch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.openvswitch.DatapathContract.CONFORMING_FRAMES_PER_SECOND;
import static org.netquorum.openvswitch.DatapathContract.stopAndAssertDelivered;
import static org.netquorum.openvswitch.DatapathContract.waitUntilSent;
import static org.netquorum.openvswitch.DiamondNetwork.SWITCHES;
import static org.netquorum.openvswitch.Frames.VLAN_7;
import static org.netquorum.openvswitch.Frames.VLAN_8;
import static org.netquorum.openvswitch.Frames.createFrame;
import static org.netquorum.openvswitch.Frames.createLabeledFrame;
import static org.netquorum.operations.Polling.waitUntil;

import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.netquorum.api.Link;
import org.netquorum.config.JsonFiles;
import org.netquorum.local.LocalCluster;
import org.netquorum.local.TestMembers;
import org.netquorum.model.Member;
import org.netquorum.openvswitch.Testbed.FrameStream;
import org.netquorum.operations.Prerequisites;

/** Upgrades real earlier releases to this build while frames flow. */
@Tag("datapath")
class ReleaseUpgradeTest {
  private static final String NEW_LAUNCHER =
      System.getProperty("netquorum.home") + "/bin/netquorum";
  private static final String NO_HOST = "";

  /** A foreign meter in netquorum's range stays, and is reported. */
  private static final String REMAINING_PROBLEM =
      "problems:\n  switches with a problem: 1 (s1 has a rule of another writer that uses meter 500 of netquorum's range)\n";

  private static final List<String> FOREIGN_RULES =
      List.of(
          "priority=0,actions=output:11",
          "priority=1,vlan_tci=0x1000/0x1000,actions=drop",
          "priority=5,udp,dl_vlan=8,nw_dst=198.0.100.0/255.0.255.0,actions=meter:500,goto_table:1",
          "priority=9,in_port=10,mpls,mpls_label=700000,actions=output:11",
          "table=1,actions=output:11");

  private static final List<String> CONTROLLERS = List.of("c1", "c2", "c3");

  private final Map<String, Process> controllersById = new HashMap<>();
  private final Map<String, String> urlsById = new HashMap<>();
  private final Map<String, String> environment = new HashMap<>();
  private final Map<FrameStream, String> hostsByStream = new LinkedHashMap<>();
  private String launcher;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose private final OpenFlowRelay relay = new OpenFlowRelay();
  @AutoClose private Testbed testbed;
  private DiamondNetwork network;

  @AfterEach
  void stopCluster() throws IOException {
    stopControllers();
    LocalCluster.stop(directory.resolve("cluster")); // Deletes the runtime records.
  }

  @ParameterizedTest
  @EnumSource
  void upgradeAndConversionLoseNoFrameAndNoForeignRule(Datapath datapath) throws Exception {
    startOldCluster("0.3.0", datapath);
    for (Link link : DiamondNetwork.createTopology().getLinksList()) {
      setOldMtu(link.getSource(), link.getSourcePort());
      setOldMtu(link.getTarget(), link.getTargetPort());
    }
    network.runOfctl("s1", "add-meter s1 meter=500,kbps,band=type=drop,rate=9000");
    FOREIGN_RULES.forEach(rule -> network.runOfctl("s1", "add-flow s1 '" + rule + "'"));
    loadTopology();
    waitUntil(() -> network.listStaticRules("s1").toString(), text -> text.contains("priority=8,"));
    startReservedTraffic();
    startForeignTraffic();
    List<String> foreignRules = listForeignRules();
    assertEquals(FOREIGN_RULES.size() + 1, foreignRules.size(), foreignRules::toString);
    assertEquals(4, listPerHopRules().size());

    stopControllers();
    launcher = NEW_LAUNCHER;
    startControllers();
    waitUntil(this::listPerHopRules, List::isEmpty);
    waitForFrames(5);
    assertEquals(foreignRules, listForeignRules());

    runSuccessfully("finalize-upgrade");
    waitForFrames(2);
    assertEquals(foreignRules, listForeignRules());

    runSuccessfully("move-foreign-rules --all");
    waitUntil(() -> runCommand("status"), output -> output.endsWith(REMAINING_PROBLEM));
    assertEquals(4, network.runOfctl("s1", "--no-stats dump-flows s1 table=100").size());
    assertTrue(listForeignRules().contains(foreignRules.getLast()), "the foreign meter changed");
    assertEquals(
        4, runSuccessfully("list").lines().filter(line -> line.contains("INSTALLED")).count());
    assertNoFrameLost();
  }

  @Test
  void rollingUpgradeRollbackAndFinalizationLoseNoFrame() throws Exception {
    startOldCluster("0.4.0", Datapath.USERSPACE);
    String oldLauncher = launcher;
    loadTopology();
    reservePath(
        "ethernet --payload ethernet --protection standby --source s1 --destination s4 --in-port 10 --vlan 8 --egress-port 10 --egress-vlan 8",
        1);
    startStream("h1", createFrame(VLAN_8), "h2");
    startReservedTraffic();
    waitForFrames(2);

    // Each restart moves the switches of that controller to the others.
    for (String nextLauncher : List.of(NEW_LAUNCHER, oldLauncher, NEW_LAUNCHER)) {
      launcher = nextLauncher;
      for (String id : CONTROLLERS) {
        waitUntil(() -> createCommand("drain " + id).start().waitFor(), status -> status == 0);
        controllersById.get(id).destroyForcibly().onExit().join();
        startController(id);
        waitUntilHealthy(id);
      }
    }
    runSuccessfully("finalize-upgrade");
    waitForFrames(5);
    waitUntilHealthy("c1");
    waitUntil(
        () -> runCommand("list").lines().filter(line -> line.contains("INSTALLED")).count(),
        count -> count == 5);
    assertNoFrameLost();
  }

  private void waitUntilHealthy(String id) throws Exception {
    waitUntil(
        () -> runCommand("status --url " + urlsById.get(id)),
        output -> output.contains("4 (0 down, 4 fresh") && !output.contains("problems:"));
  }

  private void assertNoFrameLost() throws Exception {
    waitForFrames(5);
    for (var entry : hostsByStream.entrySet()) {
      if (entry.getValue().equals(NO_HOST)) {
        assertEquals(Map.of(), entry.getKey().countFrames().receivedCounts());
      } else {
        stopAndAssertDelivered(entry.getValue(), entry.getKey());
      }
    }
  }

  /** On the kernel datapath, the switches use the shared certificate that the old init writes. */
  private void startOldCluster(String version, Datapath datapath) throws Exception {
    launcher = Prerequisites.requireRelease(version).toString();
    // The launcher builds before any frame flows.
    assertEquals(0, new ProcessBuilder(NEW_LAUNCHER, "--version").start().waitFor());
    testbed = new Testbed(datapath, directory);
    boolean usesTls = datapath == Datapath.KERNEL;
    List<Member> members = TestMembers.createMembers(3, "west");
    writeInputFiles(members);
    runSuccessfully("init controllers.json --directory cluster" + (usesTls ? "" : " --insecure"));
    for (Member member : members) {
      urlsById.put(
          Member.formatId(member.id()),
          (usesTls ? "https" : "http") + "://127.0.0.1:" + member.apiPort());
    }
    environment.put("NETQUORUM_URL", String.join(",", urlsById.values()));
    if (usesTls) {
      environment.put("NETQUORUM_AUTHORITY", "cluster/client/authority.pem");
      environment.put("NETQUORUM_TOKEN_FILE", "cluster/client/operator.token");
    }
    Map<String, List<String>> targets = new HashMap<>();
    for (String id : SWITCHES) {
      targets.put(
          id,
          usesTls
              ? KernelDatapathTest.connectGuest(testbed, directory, id, members)
              : relay.listenForSwitch(directory, id, members));
    }
    startControllers();
    network = new DiamondNetwork(testbed, datapath, targets);
    if (datapath == Datapath.USERSPACE) {
      testbed.enlargeSwitchBuffers();
    }
  }

  private void loadTopology() throws Exception {
    runSuccessfully("topology load network.json --timeout 120");
    waitUntil(() -> runCommand("status"), output -> output.contains("4 (0 down, 4 fresh"));
  }

  private void writeInputFiles(List<Member> members) throws IOException {
    JsonFiles.write(TestMembers.describeCluster(members), directory.resolve("controllers.json"));
    Files.writeString(
        directory.resolve("network.json"),
        JsonFormat.printer().preservingProtoFieldNames().print(DiamondNetwork.createTopology()));
  }

  /** Sets the MTU that the deployment guide of release 0.3.0 asked for. */
  private void setOldMtu(String switchId, int port) {
    testbed.runScript(
        switchId, "ovs-vsctl set interface %s-%d mtu_request=1520".formatted(switchId, port));
  }

  private void startReservedTraffic() throws Exception {
    reservePath("first --source s1 --destination s4 --in-port 10 --vlan 7 --egress-port 10", 1);
    reservePath("second --source s1 --destination s4 --in-port 10 --vlan 6 --egress-port 11", 1);
    reservePath("reverse --source s4 --destination s1 --in-port 10 --egress-port 10", 1);
    reservePath("long --source s1 --destination s4 --in-port 11 --egress-port 11", 5);
    startStream("h1", createFrame(VLAN_7), "h2");
    startStream("h1", createFrame("81000006"), "h3");
    startStream("h2", createFrame(), "h1");
    startStream("h4", createFrame(), "h3");
  }

  /** The foreign rules forward three streams, and drop two. */
  private void startForeignTraffic() throws Exception {
    startStream("h1", createFrame(), "h4");
    startStream("h1", createFrame(VLAN_8), "h4");
    startStream("h1", createLabeledFrame(700_000), "h4");
    startStream("h1", createFrame("81000009"), NO_HOST);
    startStream("h1", createLabeledFrame(700_001), NO_HOST);
    waitForFrames(2);
  }

  private void reservePath(String arguments, int bandwidthMbps) throws Exception {
    runSuccessfully(
        "reserve %s --bandwidth-mbps %d --max-delay-us 10000 --timeout 60"
            .formatted(arguments, bandwidthMbps));
  }

  private void startStream(String sender, byte[] frame, String receiver) {
    hostsByStream.put(testbed.startStream(sender, frame, CONFORMING_FRAMES_PER_SECOND), receiver);
  }

  private void waitForFrames(int durationSeconds) throws Exception {
    waitUntilSent(
        hostsByStream.keySet().iterator().next(), durationSeconds * CONFORMING_FRAMES_PER_SECOND);
  }

  /** Returns the rules of s1 without a cookie, and then its foreign meter. */
  private List<String> listForeignRules() {
    List<String> lines =
        new ArrayList<>(network.runOfctl("s1", "--no-stats --sort dump-flows s1 cookie=0/-1"));
    // Open vSwitch keeps its internal rules in table 254.
    lines.removeIf(line -> line.contains("table=254"));
    lines.sort(null);
    List<String> meter = network.runOfctl("s1", "dump-meters s1 meter=500");
    lines.add(String.join(" ", meter.subList(1, meter.size())));
    return lines;
  }

  /** Returns the rules of the transit switches in table 0. Those of segments are in table 93. */
  private List<String> listPerHopRules() {
    return Stream.of("s2", "s3")
        .flatMap(id -> network.listFlows(id).stream())
        .filter(rule -> !rule.contains("table=93"))
        .toList();
  }

  private void startControllers() throws IOException {
    for (String id : CONTROLLERS) {
      startController(id);
    }
  }

  private void startController(String id) throws IOException {
    controllersById.put(
        id,
        createCommand("controller --config cluster/" + id + "/config.json")
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(id + ".log").toFile()))
            .start());
  }

  private void stopControllers() {
    controllersById.values().forEach(process -> process.destroyForcibly().onExit().join());
    controllersById.clear();
  }

  private ProcessBuilder createCommand(String arguments) {
    ProcessBuilder command =
        new ProcessBuilder(launcher).directory(directory.toFile()).redirectErrorStream(true);
    command.command().addAll(List.of(arguments.split(" ")));
    command.environment().putAll(environment);
    return command;
  }

  private String runCommand(String arguments) throws IOException {
    return new String(createCommand(arguments).start().getInputStream().readAllBytes(), UTF_8);
  }

  private String runSuccessfully(String arguments) throws Exception {
    Process process = createCommand(arguments).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor(), arguments + ": " + output);
    return output;
  }
}
