package org.netquorum.southbound.session;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.PortCounters;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchObserver;
import org.netquorum.model.SwitchPort;
import org.netquorum.southbound.channel.LivenessMonitor;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.confirmation.FlowCache;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.openflow.SwitchMessage.Port;
import org.netquorum.southbound.openflow.SwitchMessage.Signal;
import org.netquorum.southbound.probe.SwitchProber;

/**
 * Probes an owned switch, and reports its liveness, ports and counters to the observer.
 *
 * <p>Silence is counted in ticks, not in elapsed time, so a pause of this process counts as one
 * tick, and the replies that arrived meanwhile are read before any timeout.
 */
final class SwitchMonitor implements SwitchProber.Connection, LivenessMonitor {
  private static final int PROBE_PERIOD_TICKS = 8;

  /** Half a tick short of 120 ms, so that timer jitter does not add a tick to it. */
  private static final long PROBE_PERIOD_NANOS = 11 * OwnedSwitches.TICK_NANOS / 2;

  /** Extra probes keep a distant switch at about this age, which leaves time to relay it. */
  private static final long TARGET_AGE_NANOS = 250_000_000;

  /** Half a tick short of 40 ms. */
  private static final long MIN_PROBE_PERIOD_NANOS = 3 * OwnedSwitches.TICK_NANOS / 2;

  /** The longest round trip that echoes overlap; it bounds their number. */
  private static final long MAX_OVERLAP_NANOS = 300_000_000;

  /** A switch counts as rerouted once every echo of one such window was slow. */
  private static final long ROUND_TRIP_WINDOW_NANOS = 1_000_000_000;

  private static final int UNREACHABLE_TICKS = 50 + PROBE_PERIOD_TICKS;
  private static final int DISCONNECT_TICKS = 150;

  /** Both timeouts grow by one tick per this many unanswered commands: 200 commands/s suffice. */
  private static final int COMMANDS_PER_TICK = 4;

  private static final int MAX_EXTENSION_TICKS = 250;
  private static final int PORT_CHECK_PERIOD_TICKS = 50;
  private static final int MAX_PORT_COUNT = 65_536;

  /** Counters are optional, so an unanswered request is repeated and the connection stays open. */
  private static final long STATISTICS_TIMEOUT_NANOS =
      SwitchChannel.REQUEST_TIMEOUT_SECONDS * 1_000_000_000L;

  private final SessionContext context;
  private final SwitchObserver observer;
  private final OwnedSwitch owned;
  private final int switchIndex;
  private final SwitchSession session;
  private final SwitchChannel channel;
  private final SwitchProber prober;
  private final PortTable portTable = new PortTable();

  /** The send times of the unanswered echo requests. */
  private final Int2LongArrayMap echoNanosByXid = new Int2LongArrayMap();

  private final IntArrayList polledPorts = new IntArrayList();
  private final LongArrayList polledBytes = new LongArrayList();
  private final LongArrayList polledReceivedBytes = new LongArrayList();
  private int[] virtualPorts = new int[0];
  private @Nullable CounterRefresher refresher;

  /** Whether the switch has accepted the epoch. */
  private boolean fenced;

  /** Whether the observer has the port list, and has not been told of silence since. */
  private boolean reporting;

  /** Whether the last statistics request got an error, or its reply after that of a later probe. */
  private boolean needsEchoes;

  private boolean unreachable;
  private int silentTicks;
  private int ticksUntilPortCheck;
  private long lastProbeNanos;
  private long nextProbeNanos;
  private long lastVerifiedNanos;
  private long echoRoundTripNanos;

  /** Of the previous and the current window, or 0 before the first reply. */
  private long minRoundTripNanos;

  private long windowMinRoundTripNanos;
  private long windowEndNanos;

  private int portsXid;
  private long portsNanos;
  private int statisticsXid;
  private long statisticsNanos;
  private long countersNanos;
  private long polledDurationNanos;

  SwitchMonitor(SessionContext context, OwnedSwitch owned, SwitchSession session) {
    this.context = context;
    this.owned = owned;
    this.session = session;
    channel = session.getChannel();
    observer = context.observer();
    switchIndex = owned.getIndex();
    prober = new SwitchProber(context.linkProbes(), switchIndex, owned.getEpoch(), this);
    // Switches acquired together are probed in different ticks.
    int phase = HashCommon.mix(switchIndex) & (PROBE_PERIOD_TICKS - 1);
    nextProbeNanos = context.scheduler().getNanos() + phase * OwnedSwitches.TICK_NANOS;
    // Any time more than a probe period ago, so that it postpones no probe.
    statisticsNanos = nextProbeNanos - DISCONNECT_TICKS * OwnedSwitches.TICK_NANOS;
    lastProbeNanos = statisticsNanos;
  }

  @Override
  public int getExtensionTicks(int commandCount) {
    return Math.min(commandCount / COMMANDS_PER_TICK, MAX_EXTENSION_TICKS);
  }

  void startReporting() {
    fenced = true;
    portTable.startListing(channel.getDialect());
    portsNanos = context.scheduler().getNanos();
    // An owner keeps reporting after a demotion, which makes it a slave.
    channel.send(Request.ENABLE_SLAVE_PORT_STATUS);
    portsXid = channel.sendRequest(Request.PORTS);
  }

  void stopReporting() {
    fenced = false;
    reporting = false;
    portsXid = SwitchChannel.NO_XID;
    portTable.invalidateCheck();
    owned.getState().clearCondition(SwitchCondition.MISSING_PORTS);
    prober.stop();
  }

  /** The switch holds the static rules of the directed {@code links} that leave it. */
  void onStaticRulesConfirmed(int[] links) {
    prober.setPreparedLinks(links);
    updateLinks();
  }

  void updateLinks() {
    if (reporting) {
      prober.updateLinks();
    }
  }

  @Override
  public boolean isMaster() {
    MasterSession master = session.getMaster();
    return master != null && master.isMaster();
  }

  @Override
  public boolean hasCarrier(int portNumber) {
    return portTable.hasCarrier(portNumber);
  }

  @Override
  public boolean hasAnsweredSince(long requestNanos) {
    return lastVerifiedNanos - requestNanos >= 0;
  }

  @Override
  public boolean hasRefusedRule() {
    return owned.getState().hasCondition(SwitchCondition.REFUSED_RULE);
  }

  @Override
  public boolean mayOutputUnbooked(int link) {
    return owned.getRules().mayOutputUnbooked(link);
  }

  @Override
  public boolean awaitSegmentEntry(int link, Runnable retry) {
    return owned.getRules().awaitSegmentEntry(link, retry);
  }

  @Override
  public void sendFrame(int port, byte[] frame) {
    channel.send(new ControllerMessage.PacketOut(port, Pipeline.RESERVED_QUEUE, frame));
    // The probes of a switch's ports are mostly due together, and then share one write.
    context.scheduler().execute(channel::flush);
  }

  @Override
  public void setMiscabling(@Nullable String detail) {
    if (detail == null) {
      owned.getState().clearCondition(SwitchCondition.MISCABLED_PORTS);
    } else {
      owned.getState().raiseCondition(SwitchCondition.MISCABLED_PORTS, detail);
    }
  }

  boolean isReporting() {
    return reporting;
  }

  @Override
  public boolean isProbeDue(long nowNanos) {
    return nowNanos - nextProbeNanos >= 0;
  }

  /**
   * A barrier waits behind rule changes, which an echo may overtake. It therefore replaces the echo
   * only by its reply, for which an echo that has just become due waits one tick. It replaces no
   * statistics request.
   */
  @Override
  public void onBarrierSent(long nowNanos) {
    if (isProbeDue(nowNanos)
        && !observer.isLoadPolled(switchIndex)
        && nowNanos - lastProbeNanos < getProbePeriodNanos() + OwnedSwitches.TICK_NANOS) {
      nextProbeNanos = nowNanos + OwnedSwitches.TICK_NANOS / 2;
    }
  }

  @Override
  public void onBarrierAnswered(long requestNanos) {
    if (requestNanos - lastProbeNanos > 0) {
      recordProbe(requestNanos);
    }
    onProbeAnswered(requestNanos);
  }

  private void recordProbe(long requestNanos) {
    lastProbeNanos = requestNanos;
    nextProbeNanos = requestNanos + getProbePeriodNanos();
  }

  private long getProbePeriodNanos() {
    return PROBE_PERIOD_NANOS + observer.getProbeExtensionNanos(minRoundTripNanos);
  }

  private void onProbeAnswered(long requestNanos) {
    if (reporting && requestNanos - lastVerifiedNanos > 0) {
      lastVerifiedNanos = requestNanos;
      observer.onVerified(switchIndex, requestNanos);
    }
  }

  /** Without a {@code cache}, the counters of virtual ports have no known age, and are not read. */
  void setFlowCache(@Nullable FlowCache cache) {
    refresher =
        cache == null
            ? null
            : new CounterRefresher(
                context.scheduler(),
                channel,
                cache,
                refreshedNanos -> readCounters(refreshedNanos, findVirtualLinkPorts()));
  }

  void requestPortStatistics() {
    if (!mayReadCounters()) {
      return;
    }
    int[] ports = findVirtualLinkPorts();
    if (ports.length == 0) {
      readCounters(context.scheduler().getNanos(), ports);
    } else if (refresher != null) {
      refresher.refreshCounters();
    }
  }

  private int[] findVirtualLinkPorts() {
    return portTable.findVirtualLinkPorts(
        context.inventory().get(), switchIndex, channel.getDialect());
  }

  private boolean mayReadCounters() {
    return reporting
        && !owned.isHandingOver()
        && (statisticsXid == SwitchChannel.NO_XID
            || context.scheduler().getNanos() - statisticsNanos > STATISTICS_TIMEOUT_NANOS);
  }

  private void readCounters(long updatedNanos, int[] virtualLinkPorts) {
    if (mayReadCounters()) {
      polledPorts.clear();
      polledBytes.clear();
      polledReceivedBytes.clear();
      virtualPorts = virtualLinkPorts;
      countersNanos = updatedNanos;
      statisticsNanos = virtualPorts.length == 0 ? updatedNanos : context.scheduler().getNanos();
      statisticsXid = channel.sendNow(Request.PORT_STATISTICS);
    }
  }

  /**
   * Returns the time of the next probe, which is in the past while an echo is overdue. A distant
   * switch needs every tick.
   */
  long tick(long nowNanos, int elapsedTicks, int unansweredCommandCount, boolean mayProbe) {
    if (mayProbe && isProbeDue(nowNanos) && !isEchoOverdue(nowNanos)) {
      sendProbe(nowNanos);
    }
    if (mayProbe && isExtraProbeDue(nowNanos) && observer.tryAcquireExtraProbe()) {
      lastProbeNanos = nowNanos;
      sendEcho(nowNanos);
    }

    silentTicks += elapsedTicks;
    int overdueTicks = silentTicks - getExtensionTicks(unansweredCommandCount);
    if (overdueTicks >= DISCONNECT_TICKS) {
      channel.close("an owned switch does not answer");
    } else if (overdueTicks >= UNREACHABLE_TICKS && !unreachable) {
      unreachable = true;
      reporting = false;
      portsXid = SwitchChannel.NO_XID;
      observer.onUnreachable(switchIndex, owned.getEpoch());
      prober.stop();
    }
    ticksUntilPortCheck -= elapsedTicks;
    if (reporting && ticksUntilPortCheck <= 0) {
      ticksUntilPortCheck = PORT_CHECK_PERIOD_TICKS;
      portTable.checkPorts(context.inventory().get(), owned.getState());
    }
    return isDistant() ? nowNanos : nextProbeNanos;
  }

  void onMessage(int xid, SwitchMessage message) {
    silentTicks = 0;
    if (unreachable) {
      unreachable = false;
      if (fenced) {
        startReporting();
      }
    }
    if (message instanceof SwitchMessage.PortStatus status) {
      onPortStatus(status);
    } else if (message instanceof SwitchMessage.PacketIn packet) {
      prober.onFrame(packet.inPort(), packet.data());
    } else if (xid == SwitchChannel.NO_XID) {
      return;
    } else if (message == Signal.ECHO_REPLY && echoNanosByXid.containsKey(xid)) {
      long requestNanos = echoNanosByXid.remove(xid);
      echoRoundTripNanos = context.scheduler().getNanos() - requestNanos;
      updateMinRoundTrip(requestNanos);
      onProbeAnswered(requestNanos);
    } else if (xid == portsXid && message instanceof SwitchMessage.Ports part) {
      onPorts(part);
    } else if (xid == statisticsXid && message instanceof SwitchMessage.PortStatistics part) {
      onPortStatistics(part);
    } else if (xid == statisticsXid && message instanceof SwitchMessage.ErrorReply) {
      statisticsXid = SwitchChannel.NO_XID;
      needsEchoes = true;
    } else if (xid == portsXid && message instanceof SwitchMessage.ErrorReply error) {
      channel.close("the switch refused to list its ports with " + error);
    }
    if (Math.max(portTable.getPortCount(), polledPorts.size()) > MAX_PORT_COUNT) {
      channel.close("the switch lists more than " + MAX_PORT_COUNT + " ports");
    }
  }

  /**
   * A statistics request replaces the echo, so polling adds few round trips
   * (journal/wide-reads.md). It postpones the probe only here, once that is due, because deferred
   * commands wait for that. A handover uses echoes, since counters reported in two epochs delay the
   * readers that hold session tokens.
   */
  private void sendProbe(long nowNanos) {
    if (reporting && !needsEchoes && !owned.isHandingOver() && observer.isLoadPolled(switchIndex)) {
      if (nowNanos - getProbeNanosAfterStatistics() >= 0) {
        requestPortStatistics();
      }
      nextProbeNanos = getProbeNanosAfterStatistics();
    }
    if (isProbeDue(nowNanos)) {
      recordProbe(nowNanos);
      sendEcho(nowNanos);
    }
  }

  private void sendEcho(long nowNanos) {
    echoNanosByXid.put(channel.sendNow(Request.ECHO), nowNanos);
  }

  /** Returns the shortest recent round trip of an echo, or 0 before the first reply. */
  long getMinRoundTripNanos() {
    return minRoundTripNanos;
  }

  private void updateMinRoundTrip(long requestNanos) {
    if (minRoundTripNanos == 0 || requestNanos - windowEndNanos >= 0) {
      minRoundTripNanos = minRoundTripNanos == 0 ? echoRoundTripNanos : windowMinRoundTripNanos;
      windowMinRoundTripNanos = echoRoundTripNanos;
      windowEndNanos = requestNanos + ROUND_TRIP_WINDOW_NANOS;
    }
    windowMinRoundTripNanos = Math.min(windowMinRoundTripNanos, echoRoundTripNanos);
    minRoundTripNanos = Math.min(minRoundTripNanos, echoRoundTripNanos);
  }

  private boolean isDistant() {
    return minRoundTripNanos + PROBE_PERIOD_NANOS > TARGET_AGE_NANOS;
  }

  private boolean isExtraProbeDue(long nowNanos) {
    long periodNanos = Math.max(MIN_PROBE_PERIOD_NANOS, TARGET_AGE_NANOS - minRoundTripNanos);
    return isDistant()
        && nowNanos - lastProbeNanos
            >= periodNanos + observer.getProbeExtensionNanos(minRoundTripNanos)
        && !hasEchoOlderThan(MAX_OVERLAP_NANOS, nowNanos);
  }

  /**
   * An echo that is still within the switch's round trip postpones no probe. Otherwise the age of a
   * distant switch would reach two round trips.
   */
  private boolean isEchoOverdue(long nowNanos) {
    return hasEchoOlderThan(Math.min(echoRoundTripNanos, MAX_OVERLAP_NANOS), nowNanos);
  }

  private boolean hasEchoOlderThan(long ageNanos, long nowNanos) {
    return !echoNanosByXid.isEmpty()
        && echoNanosByXid
            .values()
            .longStream()
            .anyMatch(sentNanos -> nowNanos - sentNanos >= ageNanos);
  }

  /** An unanswered request gets no extension, since the switch may answer an echo sooner. */
  private long getProbeNanosAfterStatistics() {
    boolean answered = statisticsXid == SwitchChannel.NO_XID;
    return statisticsNanos
        + PROBE_PERIOD_NANOS
        + (answered ? observer.getProbeExtensionNanos(minRoundTripNanos) : 0);
  }

  private void onPortStatus(SwitchMessage.PortStatus status) {
    portTable.applyStatus(
        status,
        port -> {
          if (reporting) {
            reportPort(port);
          }
        });
  }

  private void reportPort(Port port) {
    prober.onPortChanged(port.number(), hasCarrier(port.number()));
    observer.onPortChanged(switchIndex, portTable.convertPort(port));
  }

  private void onPorts(SwitchMessage.Ports part) {
    part.ports().forEach(portTable::addListedPort);
    if (part.last()) {
      portsXid = SwitchChannel.NO_XID;
      reporting = true;
      lastVerifiedNanos = portsNanos;
      portTable.invalidateCheck();
      List<SwitchPort> ports = portTable.listPorts();
      observer.onDescriptionRead(switchIndex, channel.supportsNestedPrefixes());
      prober.updateLinks();
      observer.onPortsRead(switchIndex, owned.getEpoch(), ports, portsNanos);
    }
  }

  private void onPortStatistics(SwitchMessage.PortStatistics part) {
    if (polledPorts.isEmpty()) {
      polledDurationNanos = part.durationNanos();
    }
    polledPorts.addElements(polledPorts.size(), part.ports());
    polledBytes.addElements(polledBytes.size(), part.transmittedBytes());
    polledReceivedBytes.addElements(polledReceivedBytes.size(), part.receivedBytes());
    if (part.last()) {
      statisticsXid = SwitchChannel.NO_XID;
      needsEchoes = reporting && lastVerifiedNanos - statisticsNanos > 0;
      onProbeAnswered(statisticsNanos);
      if (reporting) {
        observer.onPortStatistics(
            switchIndex,
            new PortCounters(
                statisticsNanos,
                countersNanos,
                polledDurationNanos,
                polledPorts.toIntArray(),
                polledBytes.toLongArray(),
                polledReceivedBytes.toLongArray(),
                virtualPorts));
      }
    }
  }
}
