package org.netquorum.emulator;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.Inet4Address;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.netquorum.api.Match;
import org.netquorum.api.Payload;
import org.netquorum.api.Reservation;
import org.netquorum.emulator.wire.CableChange;
import org.netquorum.emulator.wire.CableEnd;
import org.netquorum.emulator.wire.DumpPage;
import org.netquorum.emulator.wire.DumpRequest;
import org.netquorum.emulator.wire.Empty;
import org.netquorum.emulator.wire.EmulatorServiceGrpc.EmulatorServiceStub;
import org.netquorum.emulator.wire.EmulatorStatus;
import org.netquorum.emulator.wire.Event;
import org.netquorum.emulator.wire.EventLog;
import org.netquorum.emulator.wire.EventPage;
import org.netquorum.emulator.wire.EventRequest;
import org.netquorum.emulator.wire.Failure;
import org.netquorum.emulator.wire.FlapStorm;
import org.netquorum.emulator.wire.ForeignRule;
import org.netquorum.emulator.wire.Packet;
import org.netquorum.emulator.wire.PacketBatch;
import org.netquorum.emulator.wire.RuleLimit;
import org.netquorum.emulator.wire.SwitchChange;
import org.netquorum.emulator.wire.SwitchTables;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.emulator.wire.TraceBatch;
import org.netquorum.inventory.Inventory;
import org.netquorum.switchmodel.SwitchModel;

/**
 * One facade over all emulator processes of a cluster. Thread-safe. A failed call throws a {@code
 * CompletionException} whose cause names the process. Times are microseconds since 1970.
 */
public final class EmulatorClient implements AutoCloseable {
  /** Bounds the time for which one call occupies the event loop of the switches. */
  private static final int MAX_TRACE_BATCH_SIZE = 10_000;

  private static final int CONCURRENT_DUMP_COUNT = 16;

  /** Lets a storm request reach all processes before the storm begins. */
  private static final long STORM_START_DELAY_MICROS = 50_000;

  private final NetworkLayout layout;
  private final ControlChannels channels;
  private final List<FailureQueue> failureQueues;

  /** Reads one event log of all processes. Not thread-safe. */
  public final class EventCursor {
    private final EventLog log;
    private final long[] sequences = new long[channels.getEmulatorCount()];

    private EventCursor(EventLog log) {
      this.log = log;
    }

    /** Passes the new events, in order per switch; returns how many were overwritten unread. */
    public long readEvents(Consumer<Event> consumer) {
      long lostCount = 0;
      List<CompletableFuture<EventPage>> firstPages =
          IntStream.range(0, sequences.length).mapToObj(this::requestPage).toList();
      for (int index = 0; index < sequences.length; index++) {
        EventPage page = firstPages.get(index).join();
        long endSequence = page.getEndSequence();
        while (true) {
          page.getEventsList().forEach(consumer);
          lostCount += page.getLostCount();
          sequences[index] = page.getNextSequence();
          if (sequences[index] >= endSequence || page.getEventsCount() == 0) {
            break;
          }
          page = requestPage(index).join();
        }
      }
      return lostCount;
    }

    /** Skips all events recorded so far. */
    public void skipToEnd() {
      Arrays.fill(sequences, -1);
      readEvents(_ -> {});
    }

    private CompletableFuture<EventPage> requestPage(int emulatorIndex) {
      EventRequest request =
          EventRequest.newBuilder().setLog(log).setSequence(sequences[emulatorIndex]).build();
      return channels.callEmulator(
          emulatorIndex, (stub, observer) -> stub.readEvents(request, observer));
    }
  }

  private EmulatorClient(NetworkLayout layout, ControlChannels channels) {
    this.layout = layout;
    this.channels = channels;
    failureQueues =
        IntStream.range(0, channels.getEmulatorCount())
            .mapToObj(index -> new FailureQueue(channels, index))
            .toList();
  }

  /** Reads the cluster's topology file; connections open on first use. */
  public static EmulatorClient connect(ClusterFile cluster) throws IOException {
    return new EmulatorClient(
        NetworkLayout.read(cluster), new ControlChannels(cluster.emulators()));
  }

  /** Returns a packet of an active flow that the reservation's ingress rule must match. */
  public static Packet createPacket(Reservation reservation) {
    Match match = reservation.getMatch();
    return Packet.newBuilder()
        .setSwitch(reservation.getSource())
        .setCached(true)
        .setLabel(reservation.getBindingLabel())
        .setInPort(match.getInPort())
        .setVlan(match.getVlan())
        .setIpv4Source(parseIpv4(match.getIpv4Source()))
        .setIpv4Destination(parseIpv4(match.getIpv4Destination()))
        .build();
  }

  /** Returns {@link #createPacket}, and then a packet of the reverse direction, if there is one. */
  public static List<Packet> createPackets(Reservation reservation) {
    Packet forward = createPacket(reservation);
    if (!reservation.getBidirectional()) {
      return List.of(forward);
    }
    Match match = reservation.getMatch();
    return List.of(
        forward,
        forward.toBuilder()
            .setSwitch(reservation.getDestination())
            .setLabel(reservation.getReverseBindingLabel())
            .setInPort(match.getEgressPort())
            .setVlan(
                reservation.getPayload() == Payload.ETHERNET
                    ? match.getEgressVlan()
                    : match.getVlan())
            .setIpv4Source(forward.getIpv4Destination())
            .setIpv4Destination(forward.getIpv4Source())
            .build());
  }

  /** Traces all packets in one batch, and groups the traces like the packets. */
  public List<List<Trace>> tracePacketGroups(List<List<Packet>> groups) {
    Iterator<Trace> traces =
        tracePackets(groups.stream().flatMap(List::stream).toList()).iterator();
    return groups.stream().map(group -> group.stream().map(_ -> traces.next()).toList()).toList();
  }

  /** Returns the address of a literal or a prefix, or 0 for an empty string. */
  public static int parseIpv4(String text) {
    return text.isEmpty()
        ? 0
        : ByteBuffer.wrap(Inet4Address.ofLiteral(text.replaceFirst("/.*", "")).getAddress())
            .getInt();
  }

  /** Returns the sums over all processes. */
  public EmulatorStatus getStatus() {
    EmulatorStatus.Builder total = EmulatorStatus.newBuilder();
    for (EmulatorStatus status :
        this.<EmulatorStatus>callAll(
            (stub, observer) -> stub.getStatus(Empty.getDefaultInstance(), observer))) {
      total
          .setSwitchCount(total.getSwitchCount() + status.getSwitchCount())
          .setConnectedSwitchCount(
              total.getConnectedSwitchCount() + status.getConnectedSwitchCount())
          .setMasteredSwitchCount(total.getMasteredSwitchCount() + status.getMasteredSwitchCount())
          .setConnectionCount(total.getConnectionCount() + status.getConnectionCount())
          .setRuleCount(total.getRuleCount() + status.getRuleCount())
          .setStaticRuleCount(total.getStaticRuleCount() + status.getStaticRuleCount())
          .setSentinelCount(total.getSentinelCount() + status.getSentinelCount())
          .setGateCount(total.getGateCount() + status.getGateCount())
          .setMeterCount(total.getMeterCount() + status.getMeterCount())
          .setAcceptedCommandCount(
              total.getAcceptedCommandCount() + status.getAcceptedCommandCount())
          .setRejectedCommandCount(
              total.getRejectedCommandCount() + status.getRejectedCommandCount())
          .setPortEventCount(total.getPortEventCount() + status.getPortEventCount());
    }
    return total.build();
  }

  /**
   * Fails or repairs a link at both ends. Calls apply in order and are batched. The result, once
   * both ends have changed, is the time at which the first did.
   */
  public CompletableFuture<Long> setLinkUp(String switchId, int port, boolean up) {
    if (port == 0) {
      throw new IllegalArgumentException("port 0 of switch \"" + switchId + "\" has no link");
    }
    return applyFailure(Failure.newBuilder().setSwitch(switchId).setPort(port).setUp(up).build());
  }

  /** Fails a switch, or starts it with empty tables; otherwise as {@link #setLinkUp}. */
  public CompletableFuture<Long> setSwitchUp(String switchId, boolean up) {
    return applyFailure(Failure.newBuilder().setSwitch(switchId).setUp(up).build());
  }

  /** Fails or repairs an access port, or both ends of the link on {@code port}. */
  public void setPortUp(String switchId, int port, boolean up) {
    Inventory inventory = layout.inventory;
    if (inventory.findLink(NetworkLayout.resolveSwitch(inventory, switchId), port) >= 0) {
      setLinkUp(switchId, port, up).join();
    } else {
      changeSwitch(switchId, SwitchChange.newBuilder().setPort(port).setAccessPortUp(up));
    }
  }

  /** Adds an access port. At the start, the ports from 1 to 64 without a link are access ports. */
  public void addAccessPort(String switchId, int port) {
    changeSwitch(
        switchId,
        SwitchChange.newBuilder().setPort(port).setAddAccessPort(Empty.getDefaultInstance()));
  }

  public void removeAccessPort(String switchId, int port) {
    changeSwitch(
        switchId,
        SwitchChange.newBuilder().setPort(port).setRemoveAccessPort(Empty.getDefaultInstance()));
  }

  /** Sets the speed that a link port or an access port reports. */
  public void setPortSpeed(String switchId, int port, int speedMbps) {
    changeSwitch(switchId, SwitchChange.newBuilder().setPort(port).setPortSpeedMbps(speedMbps));
  }

  /** Makes the switch refuse new rules while it has at least {@code ruleCount}. */
  public void setTableLimit(String switchId, int ruleCount) {
    changeSwitch(switchId, SwitchChange.newBuilder().setTableLimit(ruleCount));
  }

  /** Makes the switch reconnect with {@code datapathId}, which may be that of another switch. */
  public void setDatapathId(String switchId, long datapathId) {
    changeSwitch(switchId, SwitchChange.newBuilder().setDatapathId(datapathId));
  }

  /** Makes the switch reconnect as Open vSwitch, or as a switch with only the standard actions. */
  public void setOpenVSwitch(String switchId, boolean isOpenVSwitch) {
    setOpenVSwitchVersion(switchId, isOpenVSwitch ? SwitchModel.DEFAULT_OPEN_VSWITCH_VERSION : "");
  }

  /** Makes the switch reconnect with this version, or as a plain switch if it is empty. */
  public void setOpenVSwitchVersion(String switchId, String version) {
    changeSwitch(switchId, SwitchChange.newBuilder().setOpenVswitchVersion(version));
  }

  /** Makes the switch refuse new meters while it has at least {@code meterCount}. */
  public void setMeterLimit(String switchId, int meterCount) {
    changeSwitch(switchId, SwitchChange.newBuilder().setMeterLimit(meterCount));
  }

  /** Adds {@code flowCount} flows to the one per rule that each revalidation round must visit. */
  public void setExtraFlowCount(String switchId, int flowCount) {
    changeSwitch(switchId, SwitchChange.newBuilder().setExtraFlowCount(flowCount));
  }

  /**
   * Exchanges the plugs in two ports; a second call undoes the first. With {@code losesCarrier},
   * both ports must belong to links of the topology, which are down during the change.
   */
  public void swapCables(
      String switchId, int port, String otherSwitchId, int otherPort, boolean losesCarrier) {
    CableChange.Builder change =
        CableChange.newBuilder().setSwapWith(createEnd(otherSwitchId, otherPort));
    if (!losesCarrier) {
      changeCable(switchId, port, change);
      return;
    }
    List<Failure> failures =
        List.of(
            Failure.newBuilder().setSwitch(switchId).setPort(port).build(),
            Failure.newBuilder().setSwitch(otherSwitchId).setPort(otherPort).build());
    failures.forEach(failure -> NetworkLayout.resolveLinks(layout.inventory, failure));
    failures.forEach(failure -> setLinkUp(failure.getSwitch(), failure.getPort(), false).join());
    try {
      changeCable(switchId, port, change);
    } finally {
      failures.forEach(failure -> setLinkUp(failure.getSwitch(), failure.getPort(), true).join());
    }
  }

  /** Connects two access ports with a cable that the topology lacks. */
  public void addCable(String switchId, int port, String otherSwitchId, int otherPort) {
    changeCable(
        switchId,
        port,
        CableChange.newBuilder().setAddCableTo(createEnd(otherSwitchId, otherPort)));
  }

  /** Removes a cable that {@link #addCable} has added. */
  public void removeCable(String switchId, int port) {
    changeCable(
        switchId, port, CableChange.newBuilder().setRemoveCable(Empty.getDefaultInstance()));
  }

  /** Sets which packets the cable in {@code port} loses, while its carrier stays. */
  public void setPacketLoss(String switchId, int port, CableChange.Loss loss) {
    changeCable(switchId, port, CableChange.newBuilder().setLoss(loss));
  }

  /** Limits the payload and labels of the frames that {@code port} carries; 0 removes the limit. */
  public void setMtu(String switchId, int port, int mtuBytes) {
    changeCable(switchId, port, CableChange.newBuilder().setMtuBytes(mtuBytes));
  }

  /** Adds another writer's rule; {@code inPort} 0 matches any port, and {@code outPort} 0 drops. */
  public void addForeignRule(String switchId, int priority, int inPort, int outPort) {
    addForeignRule(switchId, /* tableId= */ 0, priority, inPort, outPort);
  }

  public void addForeignRule(String switchId, int tableId, int priority, int inPort, int outPort) {
    ForeignRule.Builder rule =
        ForeignRule.newBuilder()
            .setTableId(tableId)
            .setPriority(priority)
            .setInPort(inPort)
            .setOutPort(outPort);
    changeSwitch(switchId, SwitchChange.newBuilder().setAddForeignRule(rule));
  }

  public void deleteForeignRules(String switchId) {
    changeSwitch(
        switchId, SwitchChange.newBuilder().setDeleteForeignRules(Empty.getDefaultInstance()));
  }

  /** Leaves the switch's next {@code count} barrier requests without a reply. */
  public void withholdBarrierReplies(String switchId, int count) {
    changeSwitch(switchId, SwitchChange.newBuilder().setWithheldBarrierCount(count));
  }

  /** Flaps the links (indexes into the topology file's links), and returns at once. */
  public void startFlapStorm(List<Integer> linkIndexes, int eventsPerSecond, long durationMillis) {
    FlapStorm storm =
        FlapStorm.newBuilder()
            .addAllLinkIndexes(linkIndexes)
            .setEventsPerSecond(eventsPerSecond)
            .setDurationMs(durationMillis)
            .setStartTimeUs(EventRecorder.getTimeMicros() + STORM_START_DELAY_MICROS)
            .build();
    this.<Empty>callAll((stub, observer) -> stub.startFlapStorm(storm, observer));
  }

  /** Limits the rule, group and meter changes of each switch; 0 removes the limit. */
  public void setRuleLimit(int changesPerSecond) {
    RuleLimit limit = RuleLimit.newBuilder().setChangesPerSecond(changesPerSecond).build();
    this.<Empty>callAll((stub, observer) -> stub.setRuleLimit(limit, observer));
  }

  /** Returns one trace per packet. Each process reads its tables when the packet reaches it. */
  public List<Trace> tracePackets(List<Packet> packets) {
    List<Trace> traces = new ArrayList<>();
    for (int start = 0; start < packets.size(); start += MAX_TRACE_BATCH_SIZE) {
      List<Trace.Builder> batch =
          packets.subList(start, Math.min(packets.size(), start + MAX_TRACE_BATCH_SIZE)).stream()
              .map(packet ->
                  Trace.newBuilder().setOutcome(Trace.Outcome.FORWARDED).setNextPacket(packet))
              .toList();
      while (batch.stream().anyMatch(Trace.Builder::hasNextPacket)) {
        advanceTraces(batch);
      }
      batch.forEach(trace -> traces.add(trace.build()));
    }
    return traces;
  }

  /** Passes the tables of every switch. Each switch is read atomically, the network is not. */
  public void dumpTables(Consumer<SwitchTables> consumer) {
    // Several emulators are read at a time, so that their round trips overlap.
    for (int start = 0; start < channels.getEmulatorCount(); start += CONCURRENT_DUMP_COUNT) {
      ArrayDeque<PendingDump> dumps = new ArrayDeque<>();
      IntStream.range(start, Math.min(start + CONCURRENT_DUMP_COUNT, channels.getEmulatorCount()))
          .forEach(index -> dumps.add(requestDump(index, 0)));
      for (PendingDump dump; (dump = dumps.poll()) != null; ) {
        DumpPage page = dump.page().join();
        if (page.getNextOffset() != 0) {
          dumps.add(requestDump(dump.emulatorIndex(), page.getNextOffset()));
        }
        page.getSwitchesList().forEach(consumer);
      }
    }
  }

  private record PendingDump(int emulatorIndex, CompletableFuture<DumpPage> page) {}

  private PendingDump requestDump(int emulatorIndex, int offset) {
    DumpRequest request = DumpRequest.newBuilder().setOffset(offset).build();
    return new PendingDump(
        emulatorIndex,
        channels.callEmulator(
            emulatorIndex, (stub, observer) -> stub.dumpTables(request, observer)));
  }

  /** Returns a cursor at the start of the log. */
  public EventCursor openEventCursor(EventLog log) {
    return new EventCursor(log);
  }

  @Override
  public void close() {
    channels.close();
  }

  private synchronized CompletableFuture<Long> applyFailure(Failure failure) {
    Inventory inventory = layout.inventory;
    IntStream neighbors =
        Arrays.stream(NetworkLayout.resolveLinks(inventory, failure)).map(inventory::getTarget);
    return IntStream.concat(IntStream.of(inventory.findSwitch(failure.getSwitch())), neighbors)
        .map(layout::getEmulatorIndex)
        .distinct()
        .mapToObj(index -> failureQueues.get(index).addFailure(failure))
        .reduce(
            CompletableFuture.completedFuture(Long.MAX_VALUE),
            (first, second) -> first.thenCombine(second, Math::min));
  }

  private void changeSwitch(String switchId, SwitchChange.Builder change) {
    SwitchChange request = change.setSwitch(switchId).build();
    channels
        .<Empty>callEmulator(
            layout.getEmulatorIndex(NetworkLayout.resolveSwitch(layout.inventory, switchId)),
            (stub, observer) -> stub.changeSwitch(request, observer))
        .join();
  }

  private CableEnd createEnd(String switchId, int port) {
    NetworkLayout.resolveSwitch(layout.inventory, switchId);
    return CableEnd.newBuilder().setSwitch(switchId).setPort(port).build();
  }

  /** Every process knows all cables, and accepts or refuses a change as the others do. */
  private synchronized void changeCable(String switchId, int port, CableChange.Builder change) {
    CableChange request = change.setEnd(createEnd(switchId, port)).build();
    this.<Empty>callAll((stub, observer) -> stub.changeCable(request, observer));
  }

  /** Continues each unfinished trace through one process. */
  private void advanceTraces(List<Trace.Builder> traces) {
    Map<Integer, List<Trace.Builder>> tracesByEmulator =
        traces.stream()
            .filter(Trace.Builder::hasNextPacket)
            .collect(
                Collectors.groupingBy(trace ->
                    layout.getEmulatorIndex(
                        NetworkLayout.resolveSwitch(
                            layout.inventory, trace.getNextPacket().getSwitch()))));
    List<Runnable> completions = new ArrayList<>();
    tracesByEmulator.forEach((emulatorIndex, group) -> {
      PacketBatch request =
          PacketBatch.newBuilder()
              .addAllPackets(group.stream().map(Trace.Builder::getNextPacket).toList())
              .build();
      CompletableFuture<TraceBatch> response =
          channels.callEmulator(
              emulatorIndex, (stub, observer) -> stub.tracePackets(request, observer));
      completions.add(() -> {
        for (int index = 0; index < group.size(); index++) {
          PacketTracer.appendTrace(group.get(index), response.join().getTraces(index));
        }
      });
    });
    completions.forEach(Runnable::run);
  }

  private <R> List<R> callAll(BiConsumer<EmulatorServiceStub, StreamObserver<R>> call) {
    List<CompletableFuture<R>> responses =
        IntStream.range(0, channels.getEmulatorCount())
            .mapToObj(index -> channels.callEmulator(index, call))
            .toList();
    return responses.stream().map(CompletableFuture::join).toList();
  }
}
