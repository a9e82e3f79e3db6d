package org.netquorum.view;

import static org.netquorum.view.SimulatedNetwork.MILLISECOND;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.LoadView;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.PortCounters;
import org.netquorum.model.PortState;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.model.SwitchObserver;
import org.netquorum.model.SwitchPort;
import org.netquorum.view.SimulatedNetwork.Node;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.read.ReplicatedState;

/**
 * The views of all controllers, and switches that record the true history of their links. Link
 * {@code i} joins port 1 of switch {@code i} to port 2 of the next switch of a ring.
 */
final class SimulatedViews {
  /** What switch {@code i} transmits on each port, in Mbit/s, is {@code i} times this. */
  static final int RECEIVED_MBPS = 3;

  static final int MBPS_PER_INDEX = 10;

  static final List<SwitchPort> UP_PORTS = List.of(createPort(1, true), createPort(2, true));

  private static final long SWITCH_DELAY_NANOS = MILLISECOND;
  private static final long LOG_READ_NANOS = 60 * MILLISECOND;

  final SimulatedNetwork network;
  final int switchCount;
  final Inventory[] inventories;
  int statisticsRequestCount;
  int epochReadCount;
  String clusterId = "simulated";

  int[] virtualPorts = {};
  boolean hasRefreshedCounters;
  boolean isRefreshRefused;
  private final Map<Integer, Long> refreshNanosBySwitch = new HashMap<>();
  boolean hasPortDurations;

  /** If not 0, one in this many statistics requests reaches its switch 120 ms late. */
  int delayedRequestPeriod;

  /** A seeded bug. */
  boolean verifiesWithoutQuorum;

  /** A controller with an older inventory gets this one with its next confirmed read of the log. */
  Inventory committedInventory = Inventory.EMPTY;

  /** The removal of a switch is pending on every controller until this completes. */
  CompletableFuture<Boolean> removalCompletion = CompletableFuture.completedFuture(true);

  private final int switchesPerController;
  private final NetworkView[] views;
  private final int[] ownerIds;
  private final long[] epochs;
  private final BitSet silentSwitches = new BitSet();

  /** The last time at which the current owner of each switch had no connection to it. */
  private final long[] unreachableNanos;

  /** By directed link: whether its source port is down. */
  private final BitSet downPorts = new BitSet();

  /** The times at which each link toggled; a link starts up. */
  private final LongArrayList[] toggleNanos;

  SimulatedViews(long seed, int regionCount, int regionSize, int switchesPerController) {
    this(seed, regionCount, regionSize, switchesPerController, 160 * MILLISECOND);
  }

  SimulatedViews(
      long seed, int regionCount, int regionSize, int switchesPerController, long echoPeriodNanos) {
    network = new SimulatedNetwork(seed, regionCount, regionSize);
    this.switchesPerController = switchesPerController;
    switchCount = network.members.size() * switchesPerController;
    views = new NetworkView[network.members.size() + 1];
    inventories = new Inventory[views.length];
    Arrays.fill(inventories, createInventory(switchCount));
    ownerIds = new int[switchCount];
    epochs = new long[switchCount];
    unreachableNanos = new long[switchCount];
    Arrays.fill(unreachableNanos, ViewClock.NEVER);
    toggleNanos = new LongArrayList[switchCount];
    Arrays.setAll(toggleNanos, _ -> new LongArrayList());
    network.members.forEach(member -> startView(network.getNode(member.id())));
    for (int index = 0; index < switchCount; index++) {
      int switchIndex = index;
      assignOwner(switchIndex, getHomeId(switchIndex));
      network.scheduleEvent(
          network.random.nextLong(echoPeriodNanos),
          () -> network.repeatEvent(echoPeriodNanos, () -> sendEcho(switchIndex)));
    }
  }

  /** Returns all switches and the first {@code linkCount} links. */
  Inventory createInventory(int linkCount) {
    List<Inventory.Switch> switches =
        IntStream.range(0, switchCount)
            .mapToObj(i -> new Inventory.Switch("s" + i, i, "r" + network.getRegion(getHomeId(i))))
            .toList();
    long[] capacities = new long[linkCount];
    Arrays.fill(capacities, 1000);
    return new Inventory(
        linkCount,
        switches,
        IntStream.range(0, 2 * linkCount).map(d -> (d / 2 + d % 2) % switchCount).toArray(),
        IntStream.range(0, 2 * linkCount).map(d -> 1 + d % 2).toArray(),
        capacities,
        new int[linkCount]);
  }

  /** Like a copper port, the result has no speed while it is down. */
  static SwitchPort createPort(int number, boolean up) {
    return new SwitchPort(number, up ? PortState.UP : PortState.DOWN, up ? 1000 : 0);
  }

  NetworkView getView(int controllerId) {
    return views[controllerId];
  }

  LinkState getState(int controllerId, int link) {
    return views[controllerId].getLinkStates().getState(2 * link);
  }

  LinkState getReportedState(int controllerId, int link) {
    return views[controllerId].getLinkStates().getReportedState(2 * link);
  }

  int getHomeId(int switchIndex) {
    return 1 + switchIndex / switchesPerController;
  }

  void setQuorumEverywhere(StateClass stateClass, int write, int read) {
    network.members.forEach(
        member -> views[member.id()].setQuorum(stateClass, new QuorumSize(write, read)));
  }

  void restartController(int controllerId) {
    startView(network.replaceNode(controllerId));
    IntStream.range(0, switchCount)
        .filter(index -> ownerIds[index] == controllerId)
        .forEach(index -> assignOwner(index, controllerId));
  }

  void assignOwner(int switchIndex, int controllerId) {
    if (ownerIds[switchIndex] != 0) {
      deliverToOwner(switchIndex, observer -> observer.onReleased(switchIndex));
    }
    connectOwner(switchIndex, controllerId);
  }

  /** The switch restarts and gets a new owner, of which the previous owner does not learn. */
  void replaceOwner(int switchIndex, int controllerId) {
    disconnectSwitch(switchIndex);
    connectOwner(switchIndex, controllerId);
  }

  void connectOwner(int switchIndex, int controllerId) {
    unreachableNanos[switchIndex] = Math.min(unreachableNanos[switchIndex], network.getTrueNanos());
    ownerIds[switchIndex] = controllerId;
    silentSwitches.clear(switchIndex);
    long epoch = ++epochs[switchIndex];
    long requestNanos = network.getNode(controllerId).getNanos();
    List<SwitchPort> ports =
        List.of(
            createPort(1, !downPorts.get(2 * switchIndex)),
            createPort(2, !downPorts.get(Math.floorMod(2 * switchIndex - 1, 2 * switchCount))));
    deliverToOwner(
        switchIndex, observer -> observer.onPortsRead(switchIndex, epoch, ports, requestNanos));
  }

  /** The switch stops talking to its owner, which does not notice. */
  void silenceSwitch(int switchIndex) {
    silentSwitches.set(switchIndex);
  }

  void disconnectSwitch(int switchIndex) {
    unreachableNanos[switchIndex] = Long.MAX_VALUE;
    long epoch = epochs[switchIndex];
    deliverToOwner(switchIndex, observer -> observer.onUnreachable(switchIndex, epoch));
    silenceSwitch(switchIndex);
  }

  boolean isUp(int link) {
    return toggleNanos[link].size() % 2 == 0;
  }

  void toggleLink(int link) {
    toggleNanos[link].add(network.getTrueNanos());
    togglePort(2 * link);
    togglePort(2 * link + 1);
  }

  /** Only the source of {@code directedLink} detects the change; its target port must be up. */
  void toggleLinkAtSource(int directedLink) {
    toggleNanos[directedLink / 2].add(network.getTrueNanos());
    togglePort(directedLink);
  }

  private void togglePort(int directedLink) {
    downPorts.flip(directedLink);
    int switchIndex = (directedLink + 1) / 2 % switchCount;
    SwitchPort port = createPort(1 + directedLink % 2, !downPorts.get(directedLink));
    deliverFromSwitch(switchIndex, observer -> observer.onPortChanged(switchIndex, port));
  }

  /**
   * Returns the lowest number of toggles, from {@code minVersion} on, after which the link had the
   * state {@code up} within the last {@code ageMillis}, or -1.
   */
  int findVersion(int link, boolean up, int minVersion, double ageMillis) {
    LongArrayList toggles = toggleNanos[link];
    for (int version = minVersion; version <= toggles.size(); version++) {
      if ((version % 2 == 0) == up
          && (version == toggles.size()
              || network.getTrueNanos() - toggles.getLong(version) <= ageMillis * 1e6)) {
        return version;
      }
    }
    return -1;
  }

  boolean hadUnreachableEnd(int link, double ageMillis) {
    return Math.max(unreachableNanos[link], unreachableNanos[(link + 1) % switchCount])
        >= network.getTrueNanos() - ageMillis * 1e6;
  }

  static int getLink(LinkStatus status) {
    return Integer.parseInt(
        (status.getSourcePort() == 1 ? status.getSource() : status.getTarget()).substring(1));
  }

  /** Returns whether each link of {@code reply} had its state within the last {@code age_ms}. */
  boolean isAgeTruthful(TopologyView reply) {
    return reply.getLinksList().stream()
        .allMatch(status ->
            status.getState() == LinkStatus.State.UNREACHABLE
                ? hadUnreachableEnd(getLink(status), reply.getAgeMs())
                : findVersion(
                        getLink(status),
                        status.getState() == LinkStatus.State.UP,
                        0,
                        reply.getAgeMs())
                    >= 0);
  }

  TopologyView readTopology(int controllerId, ViewRequest.Builder request) {
    return awaitResult(
        views[controllerId].readTopology(request.build()).thenApply(ViewReplies::toTopologyView));
  }

  LoadView readLoad(int controllerId, ViewRequest.Builder request) {
    return awaitResult(
        views[controllerId].readLoad(request.build()).thenApply(ViewReplies::toLoadView));
  }

  <T> T awaitResult(CompletableFuture<T> result) {
    for (int millis = 0; millis < 5000 && !result.isDone(); millis++) {
      network.runMillis(1);
    }
    if (result.isCompletedExceptionally()) {
      throw (RuntimeException) result.exceptionNow();
    }
    return result.resultNow();
  }

  private void startView(Node node) {
    int id = node.member.id();
    NetworkView view =
        new NetworkView(
            node.member,
            () -> network.members,
            new SimulatedState(node),
            node,
            node,
            node,
            network.random,
            this::requestStatistics);
    views[id] = view;
    network.scheduleEvent(network.random.nextLong(16 * MILLISECOND), view::start);
  }

  /** A replica of the log, which catches up only in the reads that a majority answers. */
  private final class SimulatedState implements ReplicatedState {
    private final Node node;
    private long[] appliedEpochs = new long[switchCount];

    SimulatedState(Node node) {
      this.node = node;
    }

    @Override
    public String getClusterId() {
      return clusterId;
    }

    @Override
    public Inventory getInventory() {
      return inventories[node.member.id()];
    }

    @Override
    public long getEpoch(int switchIndex) {
      return appliedEpochs[switchIndex];
    }

    @Override
    public void verifyInventory(Runnable callback) {
      readLog(callback);
    }

    @Override
    public void verifyEpochs(Runnable callback) {
      epochReadCount++;
      readLog(callback);
    }

    @Override
    public boolean hasPendingRemoval() {
      return !removalCompletion.isDone();
    }

    @Override
    public void runAfterRemovals(Runnable callback) {
      var _ = removalCompletion.thenRun(callback);
    }

    private void readLog(Runnable callback) {
      node.schedule(
          LOG_READ_NANOS,
          () -> {
            long reachableCount =
                network.members.stream()
                    .map(member -> network.getNode(member.id()))
                    .filter(other -> !other.killed && other.side == node.side)
                    .count();
            if (2 * reachableCount > network.members.size()) {
              appliedEpochs = epochs.clone();
              if (committedInventory.getRevision() > getInventory().getRevision()) {
                inventories[node.member.id()] = committedInventory;
              }
              callback.run();
            } else if (verifiesWithoutQuorum) {
              callback.run();
            }
          });
    }
  }

  void sendEcho(int switchIndex) {
    Node owner = network.getNode(ownerIds[switchIndex]);
    long requestNanos = owner.getNanos();
    if (network.getTrueNanos() >= owner.pausedUntilNanos) {
      deliverFromSwitch(switchIndex, observer -> observer.onVerified(switchIndex, requestNanos));
    }
  }

  private void requestStatistics(int switchIndex) {
    statisticsRequestCount++;
    long requestNanos = network.getNode(ownerIds[switchIndex]).getNanos();
    boolean isDelayed =
        delayedRequestPeriod != 0 && statisticsRequestCount % delayedRequestPeriod == 0;
    long countersNanos =
        hasRefreshedCounters
            ? refreshNanosBySwitch.getOrDefault(switchIndex, requestNanos - 1000 * MILLISECOND)
            : requestNanos;
    if (!isRefreshRefused) {
      refreshNanosBySwitch.put(switchIndex, requestNanos);
    }
    long lagNanos = hasRefreshedCounters ? (70 + statisticsRequestCount % 3 * 8) * MILLISECOND : 0;
    Runnable answer =
        () -> {
          long bytes =
              (network.getTrueNanos() - lagNanos) / 1000 * switchIndex * MBPS_PER_INDEX / 8;
          long receivedBytes = (network.getTrueNanos() - lagNanos) / 1000 * RECEIVED_MBPS / 8;
          long durationNanos = hasPortDurations ? network.getTrueNanos() : 0;
          deliverFromSwitch(
              switchIndex,
              observer ->
                  observer.onPortStatistics(
                      switchIndex,
                      new PortCounters(
                          requestNanos,
                          countersNanos,
                          durationNanos,
                          new int[] {1, 2},
                          new long[] {bytes, bytes},
                          new long[] {receivedBytes, receivedBytes},
                          virtualPorts)));
        };
    if (isDelayed) {
      network.scheduleEvent(120 * MILLISECOND, answer);
    } else {
      answer.run();
    }
  }

  private void deliverFromSwitch(int switchIndex, Consumer<SwitchObserver> action) {
    if (!silentSwitches.get(switchIndex)) {
      deliverToOwner(switchIndex, action);
    }
  }

  private void deliverToOwner(int switchIndex, Consumer<SwitchObserver> action) {
    SwitchObserver observer = views[ownerIds[switchIndex]].getObserver();
    network
        .getNode(ownerIds[switchIndex])
        .schedule(SWITCH_DELAY_NANOS, () -> action.accept(observer));
  }
}
