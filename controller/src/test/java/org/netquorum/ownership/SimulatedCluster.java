package org.netquorum.ownership;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Inventory;
import org.netquorum.model.ManualScheduler;
import org.netquorum.model.Member;
import org.netquorum.model.PeerChannel;
import org.netquorum.model.PeerHealth;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;

/**
 * Ownership managers around one ideal log with a fixed commit latency. Switch {@code s} is in
 * region {@code s % regionCount}, and connects to two controllers of that region and one of the
 * next.
 */
final class SimulatedCluster implements ReservationTable {
  private static final long MESSAGE_DELAY_NANOS = 30_000_000;

  final ManualScheduler scheduler = new ManualScheduler();
  final OwnershipStateMachine state = new OwnershipStateMachine();
  final Map<Integer, Node> nodes = new TreeMap<>();
  final List<Member> members = new ArrayList<>();
  final List<Integer> batchSizes = new ArrayList<>();
  final Inventory inventory;
  int leaderId = 1;
  int commandsToLose;
  long appliedIndex;
  boolean readQuorumAvailable = true;
  boolean writeQuorumAvailable = true;
  private final int[][] controllerIdsBySwitch;
  private long lastIncarnation;

  SimulatedCluster(int controllerCount, int regionCount, int switchCount) {
    var random = new Random(1);
    int regionSize = controllerCount / regionCount;
    List<Inventory.Switch> switches = new ArrayList<>();
    controllerIdsBySwitch = new int[switchCount][];
    for (int index = 0; index < switchCount; index++) {
      int region = index % regionCount;
      int position = random.nextInt(regionSize);
      switches.add(new Inventory.Switch("s" + index, index + 1L, "r" + region));
      controllerIdsBySwitch[index] =
          new int[] {
            1 + region * regionSize + position,
            1 + region * regionSize + (position + random.nextInt(1, regionSize)) % regionSize,
            1 + (region + 1) % regionCount * regionSize + position
          };
    }
    inventory = new Inventory(0, switches, new int[0], new int[0], new long[0], new int[0]);
    for (int id = 1; id <= controllerCount; id++) {
      members.add(new Member(id, "r" + (id - 1) / regionSize, "127.0.0.1", 0, 0, 0));
    }
    members.forEach(member -> startNode(member.id()));
    state.addListener(changed -> batchSizes.add(changed.length));
  }

  /** Starts a new incarnation, connected to its switches. */
  Node startNode(int id) {
    var node = new Node(id);
    nodes.put(id, node);
    for (int switchIndex = 0; switchIndex < inventory.getSwitchCount(); switchIndex++) {
      if (Arrays.stream(controllerIdsBySwitch[switchIndex]).anyMatch(target -> target == id)) {
        node.manager.onSwitchConnected(switchIndex);
      }
    }
    node.manager.start();
    return node;
  }

  void electLeader(int id) {
    leaderId = id;
    nodes.values().forEach(node -> node.logListener.onLeaderChanged());
  }

  List<Node> getConnectedNodes(int switchIndex) {
    return Arrays.stream(controllerIdsBySwitch[switchIndex]).mapToObj(nodes::get).toList();
  }

  Node getOwnerNode(int switchIndex) {
    return nodes.get(state.getOwner(switchIndex).controllerId());
  }

  @Override
  public Inventory getInventory() {
    return inventory;
  }

  @Override
  public ReservationRecord getRecord(int slot) {
    return null;
  }

  @Override
  public long getLastSequence() {
    return 0;
  }

  @Override
  public int getSlotLimit() {
    return 0;
  }

  @Override
  public boolean usesAny(int slot, IntPredicate sources, IntPredicate links) {
    return false;
  }

  @Override
  public Stream<ReservationRecord> copyRecords() {
    return Stream.empty();
  }

  @Override
  public void addListener(ReservationTable.Listener listener) {}

  /** One controller process and its adapters. */
  final class Node implements ReplicatedLog, PeerChannel, PeerHealth {
    final int id;
    final long incarnation = ++lastIncarnation;
    final Set<Integer> unheardIds = new HashSet<>();
    final OwnershipManager manager;
    boolean stopped;
    boolean ready = true;
    private Receiver receiver;
    private ReplicatedLog.Listener logListener;

    Node(int id) {
      this.id = id;
      manager = new OwnershipManager(scheduler, this, state, SimulatedCluster.this, this, this);
    }

    private boolean isRunning() {
      return !stopped && equals(nodes.get(id));
    }

    @Override
    public boolean isAlive(int controllerId) {
      return nodes.get(controllerId).isRunning() && !unheardIds.contains(controllerId);
    }

    @Override
    public long getRoundTripNanos(int controllerId) {
      return 2 * MESSAGE_DELAY_NANOS;
    }

    @Override
    public void send(int controllerId, byte[] message) {
      Node target = nodes.get(controllerId);
      if (isRunning() && target.isAlive(id)) {
        scheduler.schedule(MESSAGE_DELAY_NANOS, () -> target.deliver(id, message));
      }
    }

    private void deliver(int senderId, byte[] message) {
      try {
        receiver.receive(senderId, message);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void setReceiver(Receiver receiver) {
      this.receiver = receiver;
    }

    @Override
    public int getLocalId() {
      return id;
    }

    @Override
    public long getIncarnation() {
      return incarnation;
    }

    @Override
    public List<Member> getMembers() {
      return members;
    }

    @Override
    public int getLeaderId() {
      return leaderId;
    }

    @Override
    public boolean isReady() {
      return ready && isRunning();
    }

    @Override
    public long getAppliedIndex() {
      return appliedIndex;
    }

    @Override
    public long getAppliedTerm() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getVisibleIndex(StateClass stateClass) {
      return writeQuorumAvailable ? appliedIndex : 0;
    }

    /** Applies each command twice, as the real log may. */
    @Override
    public Admission propose(StateClass stateClass, long[] keys, ByteString command) {
      if (commandsToLose > 0) {
        commandsToLose--;
      } else {
        scheduler.schedule(2 * MESSAGE_DELAY_NANOS, () -> state.apply(++appliedIndex, command));
        scheduler.schedule(20 * MESSAGE_DELAY_NANOS, () -> state.apply(++appliedIndex, command));
      }
      return Admission.ACCEPTED;
    }

    @Override
    public void read(StateClass stateClass, long key, ReadCallback callback) {
      scheduler.execute(() -> callback.onComplete(readQuorumAvailable));
    }

    @Override
    public void runWhenVisible(StateClass stateClass, long index, Runnable action) {
      if (index <= getVisibleIndex(stateClass)) {
        action.run();
      }
    }

    @Override
    public void addListener(ReplicatedLog.Listener listener) {
      logListener = listener;
    }
  }
}
