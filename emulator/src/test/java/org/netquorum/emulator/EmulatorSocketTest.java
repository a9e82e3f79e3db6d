package org.netquorum.emulator;

import static org.junit.jupiter.api.Assertions.*;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.netquorum.emulator.Messages.*;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.emulator.ClusterFile.ControllerEntry;
import org.netquorum.emulator.ClusterFile.EmulatorEntry;
import org.netquorum.emulator.wire.Event;
import org.netquorum.emulator.wire.EventLog;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.emulator.wire.TraceHop;
import org.netquorum.inventory.Inventory;
import org.netquorum.topologyfile.TopologyFile;
import org.netquorum.topologyfile.TopologyFiles;
import org.netquorum.transport.EventLoopScheduler;
import org.projectfloodlight.openflow.protocol.*;
import org.projectfloodlight.openflow.protocol.match.*;
import org.projectfloodlight.openflow.types.*;

/**
 * Three emulators with one switch each, and four controllers that the test plays. The regular
 * targets of s0 are c1 to c3, those of s1 start at c2, and those of s2 at c3.
 */
@Timeout(120)
class EmulatorSocketTest {
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final List<ServerSocket> listeners = new ArrayList<>();
  private ClusterFile cluster;
  private EmulatorClient client;

  @BeforeEach
  void startEmulators(@TempDir Path directory) throws IOException {
    Path topologyFile = directory.resolve("topology.json");
    TopologyFiles.write(
        new TopologyFile(createRing(3), Map.of(), Map.of(), List.of()), topologyFile);
    List<ControllerEntry> controllers = new ArrayList<>();
    for (int number = 1; number <= 4; number++) {
      listeners.add(openListener());
      controllers.add(
          new ControllerEntry(
              "c" + number,
              "region" + number,
              "unused",
              "127.0.0.1:" + listeners.getLast().getLocalPort(),
              0,
              null));
    }
    List<ServerSocket> reservedPorts = List.of(openListener(), openListener(), openListener());
    List<EmulatorEntry> emulators =
        IntStream.range(0, 3)
            .mapToObj(index ->
                new EmulatorEntry(
                    "e" + index, "127.0.0.1:" + reservedPorts.get(index).getLocalPort(), null, 0))
            .toList();
    cluster =
        new ClusterFile(controllers, emulators, topologyFile.toString(), null, null, null, null);
    for (int index = 0; index < 3; index++) {
      reservedPorts.get(index).close();
      resources.add(new Emulator(cluster, "e" + index, 0, false));
    }
    client = EmulatorClient.connect(cluster);
    resources.add(client);
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void probesCrossProcessesOnTheRealCables() throws IOException {
    List<Socket> switches = acceptAllSwitches();
    for (int index = 0; index < switches.size(); index++) {
      applyCommands(switches.get(index), createProbeRules(index));
    }
    Socket sender = switches.getFirst();
    assertEquals(
        "s1 on 2", describeProbe(sendRequest(sender, OFPacketIn.class, createProbe(2, 1526))));

    client.swapCables("s0", 2, "s0", 1, /* losesCarrier= */ true);
    for (int count = 0; count < 4; count++) {
      readMessage(sender, OFPortStatus.class);
    }
    assertEquals(
        "s2 on 2", describeProbe(sendRequest(sender, OFPacketIn.class, createProbe(2, 46))));
  }

  @Test
  void tracesCountersAndFailuresCrossProcesses() throws Exception {
    List<Socket> switches = acceptAllSwitches();
    applyCommands(
        switches.get(0), createMeterMod(OFMeterModCommand.ADD, 1, 8000), createIngressRule(16));
    applyCommands(switches.get(1), createTransitRule(16, 17));
    applyCommands(switches.get(2), createEgressRule(17));
    List<Trace> traces = client.tracePackets(Collections.nCopies(2500, createIngressPacket()));
    assertEquals(Collections.nCopies(2500, traces.getFirst()), traces);
    assertEquals(Trace.Outcome.DELIVERED, traces.getFirst().getOutcome());
    assertEquals(
        List.of("s0", "s1", "s2"),
        traces.getFirst().getHopsList().stream().map(TraceHop::getSwitch).toList());
    OFMessage request = FACTORY.buildPortStatsRequest().setPortNo(OFPort.of(1)).build();
    while (sendRequest(switches.get(2), OFPortStatsReply.class, request)
        .getEntries()
        .getFirst()
        .getRxBytes()
        .equals(U64.ZERO)) {
      Thread.sleep(20);
    }

    applyCommands(switches.get(2), createTransitRule(17, 18));
    applyCommands(switches.get(0), createTransitRule(18, 16));
    assertEquals(
        Trace.Outcome.LOOP,
        client.tracePackets(List.of(createIngressPacket())).getFirst().getOutcome());

    client.setSwitchUp("s1", false).join();
    assertEquals(
        OFPort.of(2), readMessage(switches.get(0), OFPortStatus.class).getDesc().getPortNo());
    assertEquals(
        OFPort.of(1), readMessage(switches.get(2), OFPortStatus.class).getDesc().getPortNo());
    client.setSwitchUp("s1", true).join();
    assertEquals(1, readSwitchIndex(acceptSwitch(listeners.get(2))));
    List<Integer> ruleCounts = new ArrayList<>();
    client.dumpTables(tables -> ruleCounts.add(tables.getRulesCount()));
    assertEquals(List.of(2, 0, 1), ruleCounts);
  }

  @Test
  void flapStormReachesBothEndsAndRepairsItsLinks() throws Exception {
    EmulatorClient.EventCursor cursor = client.openEventCursor(EventLog.PORTS);
    client.startFlapStorm(List.of(0), 1010, 200);
    Map<String, List<Event.Type>> eventsByPort = new TreeMap<>();
    while (client.getStatus().getPortEventCount() < 204) {
      Thread.sleep(20);
    }
    assertEquals(
        0,
        cursor.readEvents(event ->
            eventsByPort
                .computeIfAbsent(event.getSwitch() + ":" + event.getPort(), _ -> new ArrayList<>())
                .add(event.getType())));
    List<Event.Type> expected =
        IntStream.range(0, 102)
            .mapToObj(index -> index % 2 == 0 ? Event.Type.PORT_DOWN : Event.Type.PORT_UP)
            .toList();
    assertEquals(Map.of("s0:2", expected, "s1:1", expected), eventsByPort);
  }

  /** The regular targets of s0 accept its connections into their backlogs, and never answer. */
  @Test
  void switchWithSilentControllersDialsAnother() throws IOException {
    Set<Integer> switchIndexes = new HashSet<>();
    while (!switchIndexes.contains(0)) {
      switchIndexes.add(readSwitchIndex(acceptSwitch(listeners.get(3))));
    }
    assertEquals(Set.of(0, 1, 2), switchIndexes);
  }

  @Test
  void dialDuringShutdownStartsNoConnection() throws Exception {
    Inventory inventory = NetworkLayout.read(cluster).inventory;
    EmulatedSwitch device =
        new EmulatedNetwork(inventory, _ -> true, List.of(), new ManualRuntime())
            .getHostedSwitch(0);
    ControllerSelector selector =
        new ControllerSelector(inventory, cluster.controllers(), WanFile.read(null));
    EventLoopScheduler switchThread = new EventLoopScheduler("switches");
    ControllerDialer dialer =
        new ControllerDialer(switchThread.getEventLoop(), cluster.controllers(), selector, null);

    Future<ControllerConnection> connection =
        switchThread
            .getEventLoop()
            .submit(() -> {
              switchThread.close();
              return dialer.dialController(device, 0);
            });

    assertNull(connection.get());
  }

  @Test
  void controlServiceRefusesAnAddressBeyondLoopback() {
    ClusterFile exposed =
        new ClusterFile(
            cluster.controllers(),
            List.of(new EmulatorEntry("e1", "0.0.0.0:7600", null, 0)),
            cluster.topologyFile(),
            null,
            null,
            null,
            null);
    assertTrue(
        assertThrows(IllegalArgumentException.class, () -> new Emulator(exposed, "e1", 0, false))
            .getMessage()
            .contains("--insecure-control"));
  }

  /** The third controller is a regular target of all three switches. */
  private List<Socket> acceptAllSwitches() throws IOException {
    Socket[] switches = new Socket[3];
    for (int count = 0; count < 3; count++) {
      Socket socket = acceptSwitch(listeners.get(2));
      switches[readSwitchIndex(socket)] = socket;
    }
    return List.of(switches);
  }

  private ServerSocket openListener() throws IOException {
    ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    resources.add(listener);
    return listener;
  }

  private Socket acceptSwitch(ServerSocket listener) throws IOException {
    listener.setSoTimeout(60_000);
    Socket socket = listener.accept();
    resources.add(socket);
    socket.setSoTimeout(60_000);
    sendRequest(socket, OFHello.class, FACTORY.buildHello().build());
    return socket;
  }

  private static int readSwitchIndex(Socket socket) throws IOException {
    return (int)
            sendRequest(socket, OFFeaturesReply.class, FACTORY.buildFeaturesRequest().build())
                .getDatapathId()
                .getLong()
        - 1;
  }

  private static void applyCommands(Socket socket, OFMessage... commands) throws IOException {
    socket.getOutputStream().write(encodeMessages(commands));
    sendRequest(socket, OFBarrierReply.class, FACTORY.buildBarrierRequest().build());
  }

  private static <T> T sendRequest(Socket socket, Class<T> replyType, OFMessage request)
      throws IOException {
    socket.getOutputStream().write(encodeMessages(request));
    return readMessage(socket, replyType);
  }

  /** Returns the next message other than an echo request. */
  private static <T> T readMessage(Socket socket, Class<T> expectedType) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    int header = input.readInt();
    OFMessage message =
        parseMessage(
            ByteBufUtil.getBytes(
                Unpooled.buffer()
                    .writeInt(header)
                    .writeBytes(input.readNBytes((header & 0xffff) - 4))));
    return message instanceof OFEchoRequest
        ? readMessage(socket, expectedType)
        : assertInstanceOf(expectedType, message);
  }
}
