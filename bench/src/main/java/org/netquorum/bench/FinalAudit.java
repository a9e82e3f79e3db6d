package org.netquorum.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.Hop;
import org.netquorum.api.LinkBooking;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.Payload;
import org.netquorum.api.Reservation;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.emulator.PathTracer;
import org.netquorum.emulator.wire.EmulatorStatus;
import org.netquorum.emulator.wire.Event;
import org.netquorum.emulator.wire.EventLog;
import org.netquorum.emulator.wire.Packet;
import org.netquorum.emulator.wire.SwitchTables;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.history.HistoryFile;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.wire.Call;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.Footer;
import org.netquorum.history.wire.PacketTrace;
import org.netquorum.history.wire.ReservationValue;
import org.netquorum.history.wire.SwitchAudit;

/**
 * Records the state after a run: reservations, bookings, rules, and a trace of each reservation.
 * These reads are not atomic, so they count only if the listings before and after them agree.
 */
final class FinalAudit {
  /** Twice the time in which paths return to better routes after a repair. */
  private static final long SETTLE_TIMEOUT_MICROS = 240_000_000;

  /** How long all counts must be constant while a reservation is pending or a master is missing. */
  private static final long STABLE_MICROS = 10_000_000;

  /**
   * How long the cluster must be idle, so that it has noticed the last failure or repair, and has
   * deleted the rules of retired paths after their grace period of 1 s.
   */
  private static final long IDLE_MICROS = 2_500_000;

  private static final int TRACE_BATCH_SIZE = 10_000;

  /** {@code pathPair} has the primary and the standby path, and is empty without a standby. */
  private record Row(
      ReservationValue value, List<Packet> packets, List<List<Hop>> pathPair, boolean isEthernet) {}

  private record Listing(long startMicros, long endMicros, Map<String, Row> rows) {}

  private final NetquorumClient client;
  private final NetworkIndex network;
  private final EmulatorClient emulators;
  private final EmulatorClient.EventCursor ingressEvents;
  private final HistoryFile history;
  private final List<Entry.Builder> auditEntries = new ArrayList<>();
  private final Footer.Builder footer = Footer.newBuilder();
  private Listing listing = new Listing(0, 0, Map.of());
  private long auditStartMicros;

  FinalAudit(
      NetquorumClient client, NetworkIndex network, EmulatorClient emulators, HistoryFile history) {
    this.client = client;
    this.network = network;
    this.emulators = emulators;
    ingressEvents = emulators.openEventCursor(EventLog.INGRESS_RULES);
    this.history = history;
  }

  /**
   * Waits until no reservation is pending, or those that are make no progress, and the numbers of
   * rules and meters are constant. After an overload, a switch may have a backlog of deletions.
   */
  void waitUntilIdle() throws InterruptedException {
    long deadlineMicros = MicrosClock.getMicros() + SETTLE_TIMEOUT_MICROS;
    List<Long> previous = List.of();
    long changeMicros = 0;
    ingressEvents.skipToEnd();
    while (MicrosClock.getMicros() < deadlineMicros) {
      ClusterStatus status = client.getStatus();
      if (status.getReady()) {
        EmulatorStatus switches = emulators.getStatus();
        List<Long> counts =
            List.of(
                (long) status.getPendingReservationCount(),
                (long) status.getDownReservationCount(),
                (long) status.getReservationCount(),
                (long) switches.getMasteredSwitchCount(),
                switches.getRuleCount(),
                switches.getGateCount(),
                switches.getMeterCount());
        if (hasIngressChanged() || !counts.equals(previous)) {
          previous = counts;
          changeMicros = MicrosClock.getMicros();
        }
        // A switch without a master keeps its unused rules, and changes no count meanwhile.
        boolean awaitsWork =
            status.getPendingReservationCount() > 0
                || switches.getMasteredSwitchCount() < switches.getConnectedSwitchCount();
        if (MicrosClock.getMicros() - changeMicros > (awaitsWork ? STABLE_MICROS : IDLE_MICROS)) {
          return;
        }
      }
      Thread.sleep(100);
    }
  }

  /**
   * Lists the reservations and, with {@code audit}, reads bookings and switches too.
   *
   * @throws NetquorumException if the cluster cannot answer
   */
  Set<String> readFinalState(boolean audit) throws InterruptedException {
    long deadlineMicros = MicrosClock.getMicros() + SETTLE_TIMEOUT_MICROS;
    listing = listReservations();
    footer.setListed(true).setAudited(audit);
    while (audit) {
      Listing before = listing;
      auditStartMicros = MicrosClock.getMicros();
      readBookingsAndSwitches(before);
      listing = listReservations();
      footer.setSettled(!hasIngressChanged() && listing.rows().equals(before.rows()));
      if (footer.getSettled() || MicrosClock.getMicros() > deadlineMicros) {
        break;
      }
      waitUntilIdle();
    }
    return listing.rows().keySet();
  }

  /**
   * Returns whether an ingress rule has changed since the last call. A move onto existing segments
   * changes no count until its old rules are deleted.
   */
  private boolean hasIngressChanged() {
    List<Event> events = new ArrayList<>();
    ingressEvents.readEvents(events::add);
    return !events.isEmpty();
  }

  private Listing listReservations() {
    long startMicros = MicrosClock.getMicros();
    Map<String, Row> rows = new TreeMap<>();
    client.forEachReservation(reservation -> rows.put(reservation.getId(), toRow(reservation)));
    return new Listing(startMicros, MicrosClock.getMicros(), rows);
  }

  private Row toRow(Reservation reservation) {
    return new Row(
        network.toValue(reservation),
        EmulatorClient.createPackets(reservation),
        reservation.getStandbyPathCount() == 0
            ? List.of()
            : List.of(reservation.getPathList(), reservation.getStandbyPathList()),
        reservation.getPayload() == Payload.ETHERNET);
  }

  private void readBookingsAndSwitches(Listing reservations) {
    auditEntries.clear();
    List<LinkBooking> links = new ArrayList<>();
    client.forEachLink(ListLinksRequest.getDefaultInstance(), links::add);
    auditEntries.add(
        Entry.newBuilder().setLinkRead(RequestSender.toLinkRead(network, links).setFinal(true)));
    PathTracer tracer = new PathTracer();
    boolean hasStandbys =
        reservations.rows().values().stream().anyMatch(row -> !row.pathPair().isEmpty());
    emulators.dumpTables(tables -> {
      recordTables(tables);
      if (hasStandbys) {
        tracer.addTables(tables);
      }
    });
    List<Map.Entry<String, Row>> rows = List.copyOf(reservations.rows().entrySet());
    for (int offset = 0; offset < rows.size(); offset += TRACE_BATCH_SIZE) {
      List<Map.Entry<String, Row>> batch =
          rows.subList(offset, Math.min(rows.size(), offset + TRACE_BATCH_SIZE));
      List<List<Trace>> traces =
          emulators.tracePacketGroups(batch.stream().map(row -> row.getValue().packets()).toList());
      for (int index = 0; index < batch.size(); index++) {
        for (PacketTrace trace :
            SwitchRecorder.toPacketTraces(network, batch.get(index).getKey(), traces.get(index))) {
          auditEntries.add(Entry.newBuilder().setPacketTrace(trace.toBuilder().setFinal(true)));
        }
      }
      recordPathPairs(tracer, batch, traces);
    }
  }

  /** The ingress uses one path of a pair, so both are also traced from their second switch. */
  private void recordPathPairs(
      PathTracer tracer, List<Map.Entry<String, Row>> rows, List<List<Trace>> ingressTraces) {
    List<PathTracer.Path> paths = new ArrayList<>();
    List<PacketTrace> subjects = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index).getValue();
      for (int member = 0; member < row.pathPair().size(); member++) {
        for (int direction = 0; direction < row.packets().size(); direction++) {
          long cookie = ingressTraces.get(index).get(direction).getHops(0).getCookie();
          PathTracer.Path path =
              new PathTracer.Path(row.pathPair().get(member), cookie, row.isEthernet());
          paths.add(direction == 0 ? path : path.reverse());
          subjects.add(
              PacketTrace.newBuilder()
                  .setId(rows.get(index).getKey())
                  .setFinal(true)
                  .setReverse(direction == 1)
                  .setOrigin(member == 0 ? PacketTrace.Origin.PRIMARY : PacketTrace.Origin.STANDBY)
                  .build());
        }
      }
    }
    List<List<Trace>> traces = tracer.tracePaths(emulators, paths);
    for (int index = 0; index < paths.size(); index++) {
      PacketTrace subject = subjects.get(index);
      for (Trace trace : traces.get(index)) {
        auditEntries.add(
            Entry.newBuilder()
                .setPacketTrace(
                    SwitchRecorder.toPacketTrace(network, subject.getId(), trace)
                        .mergeFrom(subject)));
      }
    }
  }

  private void recordTables(SwitchTables tables) {
    if (network.findSwitch(tables.getSwitch()) == NetworkIndex.UNKNOWN) {
      return; // The switch is emulated, but has left the inventory.
    }
    auditEntries.add(
        Entry.newBuilder()
            .setSwitchAudit(
                SwitchAudit.newBuilder()
                    .setSwitch(network.findSwitch(tables.getSwitch()))
                    .setDown(!tables.getUp())
                    .addAllGatedPorts(tables.getGatedPortsList())
                    .addAllEgressRules(listEgressRules(tables))
                    .setRuleCount(tables.getRulesCount())
                    .setMeterCount(tables.getMetersKbpsCount())));
  }

  private static List<SwitchAudit.EgressRule> listEgressRules(SwitchTables tables) {
    return tables.getRulesList().stream()
        .filter(rule -> rule.getTableId() != 0 && rule.getInLabel() != 0 && rule.getOutLabel() == 0)
        .map(rule ->
            SwitchAudit.EgressRule.newBuilder()
                .setLabel(rule.getInLabel())
                .setOutPort(rule.getOutPort())
                .build())
        .toList();
  }

  /** Appends what was read, and the footer. */
  void finishHistory() {
    if (footer.getSettled()) {
      auditEntries.forEach(
          entry -> history.append(auditStartMicros, listing.startMicros() - 1, entry));
    }
    listing
        .rows()
        .forEach((id, row) ->
            history.append(
                listing.startMicros(),
                listing.endMicros(),
                Entry.newBuilder()
                    .setCall(
                        Call.newBuilder()
                            .setKind(Call.Kind.FINAL)
                            .setId(id)
                            .setReply(row.value()))));
    history.append(
        listing.startMicros(), listing.endMicros(), Entry.newBuilder().setFooter(footer));
  }
}
