package org.netquorum.view;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.netquorum.model.EventQueue;
import org.netquorum.model.Member;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;

/** Controllers with their own clocks on a seeded, single-threaded network. */
public final class SimulatedNetwork {
  static final long MILLISECOND = EventQueue.MILLISECOND;

  /** Round-trip times in milliseconds between eight regions across the United States. */
  private static final int[][] ROUND_TRIP_MILLIS = {
    {1, 67, 26, 41, 43, 54, 24, 59},
    {67, 1, 43, 28, 30, 16, 57, 27},
    {26, 43, 1, 17, 23, 30, 21, 40},
    {41, 28, 17, 1, 20, 18, 31, 34},
    {43, 30, 23, 20, 1, 15, 43, 18},
    {54, 16, 30, 18, 15, 1, 48, 19},
    {24, 57, 21, 31, 43, 48, 1, 60},
    {59, 27, 40, 34, 18, 19, 60, 1}
  };

  private static final long DETECTION_NANOS = 700 * MILLISECOND;

  /** Sees, and may replace, each message as it is delivered. */
  interface Interceptor {
    byte[] intercept(Node sender, Node receiver, byte[] message) throws IOException;
  }

  /** One process. */
  final class Node implements Scheduler, PeerChannel, PeerHealth {
    final Member member;
    long clockOffsetNanos = random.nextLong(-1L << 50, 1L << 50);
    double clockRate = 1;
    long pausedUntilNanos;
    long extraDelayNanos;
    long tickLagNanos;
    boolean killed;
    int side;
    long faultNanos = -DETECTION_NANOS;
    private final long[] deliveryNanos = new long[Member.MAX_ID + 1];
    private final ArrayDeque<Runnable> backlog = new ArrayDeque<>();
    private final BitSet blockedIds = new BitSet();
    private Receiver receiver;

    Node(Member member) {
      this.member = member;
    }

    @Override
    public long getNanos() {
      return clockOffsetNanos + getMonotonicNanos();
    }

    @Override
    public long getMonotonicNanos() {
      return (long) (getTrueNanos() * clockRate);
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      scheduleEvent(
          delayNanos,
          () -> {
            backlog.add(task);
            runBacklog();
          });
    }

    @Override
    public void repeat(long periodNanos, Runnable task) {
      schedule(
          periodNanos + tickLagNanos,
          () -> {
            task.run();
            repeat(periodNanos, task);
          });
    }

    void pause(long durationNanos) {
      pausedUntilNanos = Math.max(pausedUntilNanos, getTrueNanos() + durationNanos);
      scheduleEvent(durationNanos, this::runBacklog);
    }

    void kill() {
      killed = true;
      faultNanos = getTrueNanos();
    }

    @Override
    public void send(int controllerId, byte[] message) {
      messageCount++;
      if (message.length > MAX_MESSAGE_BYTES) {
        throw new IllegalArgumentException("message length is " + message.length);
      }
      if (controllerId == 0 || controllerId > nodes.size()) {
        // Like the transport, which has no connection to an unknown controller.
        return;
      }
      Node target = getNode(controllerId);
      if (target.side != side
          || blockedIds.get(controllerId)
          || random.nextDouble() < lossProbability) {
        return;
      }
      deliveryNanos[controllerId] =
          Math.max(
              deliveryNanos[controllerId],
              getTrueNanos() + getRoundTripNanos(controllerId) / 2 + extraDelayNanos);
      target.schedule(
          deliveryNanos[controllerId] - getTrueNanos(),
          () -> {
            try {
              target.receive(member.id(), interceptor.intercept(this, target, message));
            } catch (IOException failure) {
              throw new UncheckedIOException(failure);
            }
          });
    }

    void receive(int senderId, byte[] message) throws IOException {
      receiver.receive(senderId, message);
    }

    @Override
    public void setReceiver(Receiver receiver) {
      this.receiver = receiver;
    }

    @Override
    public boolean isAlive(int controllerId) {
      Node other = getNode(controllerId);
      return (!other.killed && other.side == side && !blockedIds.get(controllerId))
          || getTrueNanos() - Math.max(faultNanos, other.faultNanos) < DETECTION_NANOS;
    }

    @Override
    public long getRoundTripNanos(int controllerId) {
      return controllerId == member.id()
          ? 0
          : MILLISECOND
              * roundTripMillis.applyAsInt(getRegion(member.id()), getRegion(controllerId));
    }

    private void runBacklog() {
      while (!killed && getTrueNanos() >= pausedUntilNanos && !backlog.isEmpty()) {
        backlog.remove().run();
      }
    }
  }

  final Random random;
  final List<Member> members;
  final int regionSize;
  long messageCount;
  double lossProbability;

  /** Maps two region indexes to their round-trip time. */
  IntBinaryOperator roundTripMillis = SimulatedNetwork::getRoundTripMillis;

  Interceptor interceptor = (_, _, message) -> message;
  final List<Node> nodes = new ArrayList<>();
  private final EventQueue events = new EventQueue();

  SimulatedNetwork(long seed, int regionCount, int regionSize) {
    random = new Random(seed);
    this.regionSize = regionSize;
    members =
        IntStream.rangeClosed(1, regionCount * regionSize)
            .mapToObj(id -> new Member(id, "r" + getRegion(id), "localhost", 0, 0, 0))
            .toList();
    members.forEach(member -> nodes.add(new Node(member)));
  }

  public static int getRoundTripMillis(int region, int otherRegion) {
    return ROUND_TRIP_MILLIS[region][otherRegion];
  }

  int getRegion(int controllerId) {
    return (controllerId - 1) / regionSize;
  }

  Node getNode(int controllerId) {
    return nodes.get(controllerId - 1);
  }

  int chooseControllerId() {
    return 1 + random.nextInt(members.size());
  }

  /** Kills the process of a controller, and returns its successor. */
  Node replaceNode(int controllerId) {
    getNode(controllerId).kill();
    nodes.set(controllerId - 1, new Node(members.get(controllerId - 1)));
    return getNode(controllerId);
  }

  /** Separates the controllers that pass {@code isolated} from the others. */
  void setPartition(IntPredicate isolated) {
    for (Node node : nodes) {
      node.side = isolated.test(node.member.id()) ? 1 : 0;
      node.faultNanos = getTrueNanos();
    }
  }

  /** Drops the messages between two controllers. */
  void disconnectPair(int firstId, int secondId) {
    getNode(firstId).blockedIds.set(secondId);
    getNode(secondId).blockedIds.set(firstId);
    getNode(firstId).faultNanos = getTrueNanos();
    getNode(secondId).faultNanos = getTrueNanos();
  }

  void scheduleReconnection(long delayNanos, int firstId, int secondId) {
    scheduleEvent(
        delayNanos,
        () -> {
          getNode(firstId).blockedIds.clear(secondId);
          getNode(secondId).blockedIds.clear(firstId);
        });
  }

  void reconnectPairs() {
    nodes.forEach(node -> node.blockedIds.clear());
  }

  void scheduleEvent(long delayNanos, Runnable task) {
    events.schedule(delayNanos, task);
  }

  void repeatEvent(long periodNanos, Runnable task) {
    scheduleEvent(
        periodNanos,
        () -> {
          task.run();
          repeatEvent(periodNanos, task);
        });
  }

  void runMillis(long millis) {
    events.runFor(millis);
  }

  long getTrueNanos() {
    return events.getNanos();
  }
}
