package org.netquorum.bench;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.netquorum.bench.LiveReservations.Route;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.emulator.wire.Event;
import org.netquorum.emulator.wire.EventLog;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.emulator.wire.TraceHop;
import org.netquorum.history.HistoryFile;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.NetworkChange;
import org.netquorum.history.wire.PacketTrace;
import org.netquorum.history.wire.SwitchAccess;

/** Copies the emulators' port and role events, and sampled packet traces, to the history. */
final class SwitchRecorder {
  private static final int TRACES_PER_POLL = 200;
  private static final int CHANGED_SWITCH_COUNT = 8;

  /** Covers the time between a change and its timestamp, and the error of two clock readings. */
  private static final long EVENT_TOLERANCE_MICROS = 2000;

  private final NetworkIndex network;
  private final EmulatorClient emulators;
  private final HistoryFile history;
  private final LiveReservations reservations;
  private final EmulatorClient.EventCursor portEvents;
  private final EmulatorClient.EventCursor roleEvents;
  private volatile List<String> changedSwitches = List.of();

  SwitchRecorder(
      NetworkIndex network,
      EmulatorClient emulators,
      HistoryFile history,
      LiveReservations reservations) {
    this.network = network;
    this.emulators = emulators;
    this.history = history;
    this.reservations = reservations;
    portEvents = emulators.openEventCursor(EventLog.PORTS);
    roleEvents = emulators.openEventCursor(EventLog.ROLES);
  }

  /** Records the elements that are down or changed recently, and all retained role events. */
  void start() {
    long recentMicros = MicrosClock.getMicros() - 15_000_000;
    Map<NetworkChange, Event> lastOldEvents = new HashMap<>();
    portEvents.readEvents(event -> {
      if (event.getTimeUs() >= recentMicros) {
        recordPortEvent(event);
      } else {
        lastOldEvents.put(toChange(event).clearUp().build(), event);
      }
    });
    lastOldEvents.values().stream()
        .filter(event -> !toChange(event).getUp())
        .forEach(this::recordPortEvent);
    roleEvents.readEvents(this::recordRoleEvent);
  }

  /** Returns a few switches whose ports changed, where a topology read has the most to reveal. */
  List<String> getChangedSwitches() {
    return changedSwitches;
  }

  void recordEvents() {
    List<String> changed = new ArrayList<>(changedSwitches);
    int knownCount = changed.size();
    long lostCount =
        portEvents.readEvents(event -> {
          recordPortEvent(event);
          if (changed.size() == knownCount && event.getPort() != 0 && isInInventory(event)) {
            changed.add(event.getSwitch());
          }
        });
    changedSwitches =
        List.copyOf(
            changed.subList(Math.max(0, changed.size() - CHANGED_SWITCH_COUNT), changed.size()));
    lostCount += roleEvents.readEvents(this::recordRoleEvent);
    if (lostCount > 0) {
      throw new IllegalStateException(
          "the emulators overwrote " + lostCount + " events before they were recorded");
    }
  }

  private NetworkChange.Builder toChange(Event event) {
    NetworkChange.Builder change = NetworkChange.newBuilder();
    return switch (event.getType()) {
      case PORT_DOWN, PORT_UP ->
          change
              .setUp(event.getType() == Event.Type.PORT_UP)
              .setDirection(network.findDirection(event.getSwitch(), event.getPort()));
      default ->
          change
              .setUp(event.getType() == Event.Type.SWITCH_STARTED)
              .setSwitch(network.findSwitch(event.getSwitch()));
    };
  }

  private void recordPortEvent(Event event) {
    appendEvent(event, Entry.newBuilder().setNetworkChange(toChange(event)));
  }

  private void recordRoleEvent(Event event) {
    boolean master = event.getRole() == Event.Role.MASTER;
    boolean command =
        switch (event.getType()) {
          case RULE_ADDED, RULE_DELETED, METER_CHANGED -> true;
          default -> false;
        };
    if (command || (master && event.getType() == Event.Type.ROLE_CHANGED)) {
      appendEvent(
          event,
          Entry.newBuilder()
              .setSwitchAccess(
                  SwitchAccess.newBuilder()
                      .setSwitch(network.findSwitch(event.getSwitch()))
                      .setController(event.getController())
                      .setCommand(command)
                      .setMaster(master)
                      .setGeneration(event.getGeneration())));
    }
  }

  private boolean isInInventory(Event event) {
    return network.findSwitch(event.getSwitch()) != NetworkIndex.UNKNOWN;
  }

  private void appendEvent(Event event, Entry.Builder entry) {
    if (!isInInventory(event)) {
      return;
    }
    history.append(
        event.getTimeUs() - EVENT_TOLERANCE_MICROS,
        event.getTimeUs() + EVENT_TOLERANCE_MICROS,
        entry);
  }

  /**
   * A trace is not atomic: it can read an old ingress rule, and reach a later hop after that path
   * was retired. A packet that is lost is therefore traced again, and the second result counts.
   */
  void recordSampledTraces() {
    List<Route> lost = recordTraces(reservations.sampleRoutes(TRACES_PER_POLL), false);
    recordTraces(lost, true);
  }

  private List<Route> recordTraces(List<Route> routes, boolean recordLost) {
    long startMicros = MicrosClock.getMicros();
    List<List<Trace>> traces =
        emulators.tracePacketGroups(routes.stream().map(Route::packets).toList());
    long endMicros = MicrosClock.getMicros();
    List<Route> lost = new ArrayList<>();
    for (int index = 0; index < routes.size(); index++) {
      List<PacketTrace> results =
          toPacketTraces(network, routes.get(index).id(), traces.get(index));
      if (recordLost
          || results.stream()
              .noneMatch(trace -> trace.getOutcome() == PacketTrace.Outcome.NO_RULE)) {
        results.forEach(trace ->
            history.append(startMicros, endMicros, Entry.newBuilder().setPacketTrace(trace)));
      } else {
        lost.add(routes.get(index));
      }
    }
    return lost;
  }

  private static PacketTrace.Outcome convertOutcome(Trace trace) {
    return switch (trace.getOutcome()) {
      case DELIVERED -> PacketTrace.Outcome.DELIVERED;
      case GATED -> PacketTrace.Outcome.GATED;
      case LOOP -> PacketTrace.Outcome.LOOP;
      case LINK_DOWN, SWITCH_DOWN, LOST_ON_LINK -> PacketTrace.Outcome.FAILED_ELEMENT;
      default -> PacketTrace.Outcome.NO_RULE;
    };
  }

  /** {@code traces} holds the forward direction, and then the reverse one, if any. */
  static List<PacketTrace> toPacketTraces(NetworkIndex network, String id, List<Trace> traces) {
    return IntStream.range(0, traces.size())
        .mapToObj(
            index -> toPacketTrace(network, id, traces.get(index)).setReverse(index == 1).build())
        .toList();
  }

  static PacketTrace.Builder toPacketTrace(NetworkIndex network, String id, Trace trace) {
    PacketTrace.Builder result =
        PacketTrace.newBuilder()
            .setId(id)
            .setOutcome(convertOutcome(trace))
            .setIngressCachedUs(trace.getHops(0).getCacheTimeUs());
    for (TraceHop hop : trace.getHopsList()) {
      result
          .addSwitches(network.findSwitch(hop.getSwitch()))
          .addOutPorts(hop.getOutPort())
          .addQueueIds(hop.getQueueId())
          .addRuleWrittenUs(hop.getRuleTimeUs());
      for (int label : hop.getSharedLabelsList()) {
        result.addSharedRules(network.findSwitch(hop.getSwitch())).addSharedRules(label);
      }
    }
    return result;
  }
}
