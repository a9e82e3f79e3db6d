package org.netquorum.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.netquorum.model.EventQueue;
import org.netquorum.model.Member;

/**
 * The IP network between controllers and switches: its delays, partitions and TCP streams. The
 * address of a controller is its id.
 */
public final class ControlNetwork {
  private static final long LOCAL_DELAY_NANOS = 200_000;
  private static final long MIN_RETRANSMISSION_NANOS = 200 * EventQueue.MILLISECOND;
  private static final long MAX_RETRANSMISSION_NANOS = 1600 * EventQueue.MILLISECOND;

  private final EventQueue events;
  private final RandomGenerator random;
  private final DeploymentSettings settings;
  private final BitSet[] blockedTargets;
  private final List<Runnable> changeListeners = new ArrayList<>();
  private final long[] extraDelaysNanos;
  private final long[] switchDelaysNanos = new long[Member.MAX_ID + 1];
  private double packetLossProbability;

  ControlNetwork(EventQueue events, RandomGenerator random, DeploymentSettings settings) {
    this.events = events;
    this.random = random;
    this.settings = settings;
    blockedTargets = new BitSet[getSwitchAddress(settings.topology().getNodesCount())];
    extraDelaysNanos = new long[blockedTargets.length];
    Arrays.setAll(blockedTargets, _ -> new BitSet());
  }

  public static int getSwitchAddress(int switchIndex) {
    return Member.MAX_ID + 1 + switchIndex;
  }

  /** Runs {@code listener} after each change of the partitions. */
  public void addChangeListener(Runnable listener) {
    changeListeners.add(listener);
  }

  public boolean isBlocked(int source, int target) {
    return blockedTargets[source].get(target);
  }

  boolean canConnect(int first, int second) {
    return !isBlocked(first, second) && !isBlocked(second, first);
  }

  public void blockOneWay(int source, int target) {
    blockedTargets[source].set(target);
    changeListeners.forEach(Runnable::run);
  }

  /** Blocks both directions between the two sets of addresses, in addition to earlier blocks. */
  public void partition(Collection<Integer> firstSide, Collection<Integer> secondSide) {
    for (int first : firstSide) {
      for (int second : secondSide) {
        blockedTargets[first].set(second);
        blockedTargets[second].set(first);
      }
    }
    changeListeners.forEach(Runnable::run);
  }

  /** Separates {@code controllerIds} from the other controllers; switches reach both sides. */
  public void isolateControllers(Collection<Integer> controllerIds) {
    partition(
        controllerIds,
        IntStream.rangeClosed(1, settings.getControllerCount())
            .boxed()
            .filter(id -> !controllerIds.contains(id))
            .toList());
  }

  public void healPartitions() {
    Arrays.stream(blockedTargets).forEach(BitSet::clear);
    changeListeners.forEach(Runnable::run);
  }

  /** A lost packet delays its stream until TCP retransmits it. */
  public void setPacketLossProbability(double probability) {
    packetLossProbability = probability;
  }

  /** Delays everything that {@code source} sends. */
  void setExtraDelayMillis(int source, long delayMillis) {
    extraDelaysNanos[source] = delayMillis * EventQueue.MILLISECOND;
  }

  /** Delays what {@code controllerId} sends to switches. */
  void setSwitchDelayMillis(int controllerId, long delayMillis) {
    switchDelaysNanos[controllerId] = delayMillis * EventQueue.MILLISECOND;
  }

  /** The regions lie on a line. */
  long getDelayNanos(int source, int target) {
    long distance = Math.abs(getRegion(source) - getRegion(target));
    return LOCAL_DELAY_NANOS
        + extraDelaysNanos[source]
        + (source <= Member.MAX_ID && target > Member.MAX_ID ? switchDelaysNanos[source] : 0)
        + distance * settings.regionSpacingMillis() * EventQueue.MILLISECOND;
  }

  private int getRegion(int address) {
    return address <= Member.MAX_ID
        ? settings.getControllerRegion(address)
        : settings.getSwitchRegion(address - getSwitchAddress(0));
  }

  /**
   * Opens one direction of a TCP connection. Its messages are tasks, which reach {@code receiver}
   * in order. A partition delays them until it ends.
   */
  Executor openStream(int source, int target, Executor receiver) {
    return new TcpStream(source, target, receiver);
  }

  private record Segment(long arrivalNanos, Runnable message) {}

  private final class TcpStream implements Executor {
    private final int source;
    private final int target;
    private final Executor receiver;
    private final ArrayDeque<Segment> segments = new ArrayDeque<>();
    private long retransmissionNanos = MIN_RETRANSMISSION_NANOS;

    TcpStream(int source, int target, Executor receiver) {
      this.source = source;
      this.target = target;
      this.receiver = receiver;
    }

    @Override
    public void execute(Runnable message) {
      long delayNanos = getDelayNanos(source, target) + random.nextLong(LOCAL_DELAY_NANOS / 2);
      segments.add(new Segment(events.getNanos() + delayNanos, message));
      if (segments.size() == 1) {
        events.schedule(delayNanos, this::deliverSegments);
      }
    }

    private void deliverSegments() {
      if (isBlocked(source, target) || random.nextDouble() < packetLossProbability) {
        events.schedule(retransmissionNanos, this::deliverSegments);
        retransmissionNanos = Math.min(2 * retransmissionNanos, MAX_RETRANSMISSION_NANOS);
        return;
      }
      retransmissionNanos = MIN_RETRANSMISSION_NANOS;
      while (!segments.isEmpty() && segments.element().arrivalNanos() <= events.getNanos()) {
        receiver.execute(segments.element().message());
        segments.remove();
      }
      if (!segments.isEmpty()) {
        events.schedule(
            segments.element().arrivalNanos() - events.getNanos(), this::deliverSegments);
      }
    }
  }
}
