package org.netquorum.view;

import static org.netquorum.view.SimulatedNetwork.MILLISECOND;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.LoadView;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.model.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.PortState;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.model.SwitchObserver;
import org.netquorum.model.SwitchPort;
import org.netquorum.view.SimulatedNetwork.Node;

/**
 * The views of all controllers, and switches that record the true history of their links. Link
 * {@code i} joins port 1 of switch {@code i} to port 2 of the next switch of a ring.
 */
final class SimulatedViews {
  /** What switch {@code i} transmits on each port, in Mbit/s, is {@code i} times this. */
  static final int MBPS_PER_INDEX = 10;

  static final List<SwitchPort> UP_PORTS = List.of(createPort(1, true), createPort(2, true));

  private static final long SWITCH_DELAY_NANOS = MILLISECOND;

  final SimulatedNetwork network;
  final int switchCount;
  final Inventory[] inventories;
  int statisticsRequestCount;

  private final int switchesPerController;
  private final NetworkView[] views;
  private final int[] ownerIds;
  private final long[] epochs;
  private final BitSet silentSwitches = new BitSet();

  /** The times at which each link toggled; a link starts up. */
  private final LongArrayList[] toggleNanos;

  SimulatedViews(long seed, int regionCount, int regionSize, int switchesPerController) {
    network = new SimulatedNetwork(seed, regionCount, regionSize);
    this.switchesPerController = switchesPerController;
    switchCount = network.members.size() * switchesPerController;
    views = new NetworkView[network.members.size() + 1];
    inventories = new Inventory[views.length];
    Arrays.fill(inventories, createInventory(switchCount));
    ownerIds = new int[switchCount];
    epochs = new long[switchCount];
    toggleNanos = new LongArrayList[switchCount];
    Arrays.setAll(toggleNanos, _ -> new LongArrayList());
    network.members.forEach(member -> startView(network.getNode(member.id())));
    for (int index = 0; index < switchCount; index++) {
      int switchIndex = index;
      assignOwner(switchIndex, getHomeId(switchIndex));
      network.scheduleEvent(
          network.random.nextLong(160 * MILLISECOND),
          () -> network.repeatEvent(160 * MILLISECOND, () -> sendEcho(switchIndex)));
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
    ownerIds[switchIndex] = controllerId;
    silentSwitches.clear(switchIndex);
    long epoch = ++epochs[switchIndex];
    long requestNanos = network.getNode(controllerId).getNanos();
    List<SwitchPort> ports =
        IntStream.of(1, 2)
            .mapToObj(port ->
                createPort(port, isUp((switchIndex + switchCount + 1 - port) % switchCount)))
            .toList();
    deliverToOwner(
        switchIndex, observer -> observer.onPortsRead(switchIndex, epoch, ports, requestNanos));
  }

  /** The switch stops talking to its owner, which does not notice. */
  void silenceSwitch(int switchIndex) {
    silentSwitches.set(switchIndex);
  }

  void disconnectSwitch(int switchIndex) {
    long epoch = epochs[switchIndex];
    deliverToOwner(switchIndex, observer -> observer.onUnreachable(switchIndex, epoch));
    silenceSwitch(switchIndex);
  }

  boolean isUp(int link) {
    return toggleNanos[link].size() % 2 == 0;
  }

  void toggleLink(int link) {
    toggleNanos[link].add(network.getTrueNanos());
    boolean up = isUp(link);
    int target = (link + 1) % switchCount;
    deliverFromSwitch(link, observer -> observer.onPortChanged(link, createPort(1, up)));
    deliverFromSwitch(target, observer -> observer.onPortChanged(target, createPort(2, up)));
  }

  static int getLink(LinkStatus status) {
    return Integer.parseInt(
        (status.getSourcePort() == 1 ? status.getSource() : status.getTarget()).substring(1));
  }

  /** Returns whether each link of {@code reply} had its state within the last {@code age_ms}. */
  boolean isAgeTruthful(TopologyView reply) {
    for (LinkStatus status : reply.getLinksList()) {
      int link = getLink(status);
      LongArrayList toggles = toggleNanos[link];
      if (status.getState() != LinkStatus.State.UNREACHABLE
          && isUp(link) != (status.getState() == LinkStatus.State.UP)
          && (toggles.isEmpty()
              || network.getTrueNanos() - toggles.getLong(toggles.size() - 1)
                  > reply.getAgeMs() * 1e6)) {
        return false;
      }
    }
    return true;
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
            () -> inventories[id],
            node,
            node,
            node,
            network.random,
            this::requestStatistics);
    views[id] = view;
    network.scheduleEvent(network.random.nextLong(16 * MILLISECOND), view::start);
  }

  private void sendEcho(int switchIndex) {
    Node owner = network.getNode(ownerIds[switchIndex]);
    long requestNanos = owner.getNanos();
    if (network.getTrueNanos() >= owner.pausedUntilNanos) {
      deliverFromSwitch(switchIndex, observer -> observer.onVouched(switchIndex, requestNanos));
    }
  }

  private void requestStatistics(int switchIndex) {
    statisticsRequestCount++;
    long requestNanos = network.getNode(ownerIds[switchIndex]).getNanos();
    long bytes = network.getTrueNanos() / 1000 * switchIndex * MBPS_PER_INDEX / 8;
    deliverFromSwitch(
        switchIndex,
        observer ->
            observer.onPortStatistics(
                switchIndex, requestNanos, new int[] {1, 2}, new long[] {bytes, bytes}));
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
