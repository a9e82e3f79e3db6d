package org.netquorum.consensus.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.model.EventQueue;
import org.netquorum.model.PeerHealth;

/** Delivers messages with delay, loss, duplication, reordering and one-way partitions. */
public final class SimulatedNetwork {
  /** Selects messages. */
  public interface Filter {
    boolean matches(int senderId, int receiverId, PeerMessage message);
  }

  private static final long REGION_DELAY_NANOS = 300_000;

  private final SimulatedCluster cluster;
  private final boolean[][] blocked;
  private final boolean[][] alive;
  private final long[][] lastArrivalNanos;
  private Filter dropFilter;
  private double faultProbability;

  private long trafficHash;

  SimulatedNetwork(SimulatedCluster cluster, int controllerCount) {
    this.cluster = cluster;
    blocked = new boolean[controllerCount + 1][controllerCount + 1];
    alive = new boolean[controllerCount + 1][controllerCount + 1];
    lastArrivalNanos = new long[controllerCount + 1][controllerCount + 1];
  }

  /** Returns a hash of every message so far, with its time and endpoints. */
  public long getTrafficHash() {
    return trafficHash;
  }

  /** Drops the matching messages, unnoticed by the failure detector; null drops none. */
  public void setDropFilter(Filter filter) {
    dropFilter = filter;
  }

  /** Sets the probability of each of loss, duplication and reordering. */
  public void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  public void blockOneWay(int senderId, int receiverId) {
    blocked[senderId][receiverId] = true;
    cluster.scheduleHealthUpdate();
  }

  /** Replaces any partition with one between {@code ids} and all other controllers. */
  public void partition(Collection<Integer> ids) {
    for (int senderId = 1; senderId < blocked.length; senderId++) {
      for (int receiverId = 1; receiverId < blocked.length; receiverId++) {
        blocked[senderId][receiverId] = ids.contains(senderId) != ids.contains(receiverId);
      }
    }
    cluster.scheduleHealthUpdate();
  }

  public void heal() {
    partition(List.of());
  }

  /**
   * Heals as TCP does: each cut pair reconnects after its own random delay, and its failure
   * detectors, which use another connection, after another.
   */
  public void healGradually(long maxDelayMillis) {
    for (int firstId = 1; firstId < blocked.length; firstId++) {
      for (int secondId = 1; secondId < firstId; secondId++) {
        if (blocked[firstId][secondId]) {
          setPairLater(blocked, firstId, secondId, false, maxDelayMillis);
          setPairLater(alive, firstId, secondId, true, maxDelayMillis);
        }
      }
    }
  }

  /** Hands {@code message} to the receiver now, whatever the conditions. */
  public void deliver(int senderId, int receiverId, PeerMessage message) {
    cluster.getController(receiverId).receive(senderId, message.toByteArray());
  }

  void updateHealth() {
    for (int localId = 1; localId < alive.length; localId++) {
      for (int peerId = 1; peerId < alive.length; peerId++) {
        alive[localId][peerId] =
            !blocked[localId][peerId]
                && !blocked[peerId][localId]
                && cluster.getController(peerId).isRunning();
      }
    }
  }

  PeerHealth createHealth(int localId) {
    return new PeerHealth() {
      @Override
      public boolean isAlive(int controllerId) {
        return controllerId == localId || alive[localId][controllerId];
      }

      @Override
      public long getRoundTripNanos(int controllerId) {
        return controllerId == localId ? 0 : 2 * getDelayNanos(localId, controllerId);
      }
    };
  }

  void send(int senderId, int receiverId, byte[] bytes) {
    InvariantViolation.check(senderId != receiverId, this, () -> "message to the sender itself");
    long nowNanos = cluster.getEvents().getNanos();

    trafficHash =
        31 * trafficHash + Objects.hash(nowNanos, senderId, receiverId, Arrays.hashCode(bytes));
    PeerMessage message = parseMessage(bytes);
    cluster.getInvariants().forEach(invariant -> invariant.onSend(senderId, message));
    RandomGenerator random = cluster.getRandom();
    if ((dropFilter != null && dropFilter.matches(senderId, receiverId, message))
        || blocked[senderId][receiverId]
        || random.nextDouble() < faultProbability) {
      return;
    }
    Runnable delivery = () -> cluster.getController(receiverId).receive(senderId, bytes);
    if (random.nextDouble() < 2 * faultProbability) {
      long maxDelayMillis = random.nextInt(4) == 0 ? 3000 : 100;
      cluster
          .getEvents()
          .schedule(random.nextLong(maxDelayMillis * EventQueue.MILLISECOND), delivery);
      if (random.nextBoolean()) {
        return;
      }
    }
    long delayNanos = getDelayNanos(senderId, receiverId) + random.nextLong(REGION_DELAY_NANOS / 2);
    long[] arrivals = lastArrivalNanos[senderId];
    arrivals[receiverId] = Math.max(arrivals[receiverId], nowNanos + delayNanos);
    cluster.getEvents().schedule(arrivals[receiverId] - nowNanos, delivery);
  }

  private void setPairLater(
      boolean[][] flags, int firstId, int secondId, boolean value, long maxDelayMillis) {
    cluster
        .getEvents()
        .schedule(
            cluster.getRandom().nextLong(maxDelayMillis * EventQueue.MILLISECOND),
            () -> {
              flags[firstId][secondId] = value;
              flags[secondId][firstId] = value;
            });
  }

  /** The regions lie on a line. */
  private long getDelayNanos(int senderId, int receiverId) {
    ClusterSettings settings = cluster.getSettings();
    long distance = Math.abs(settings.getRegion(senderId) - settings.getRegion(receiverId));
    return REGION_DELAY_NANOS + distance * settings.regionSpacingMillis() * EventQueue.MILLISECOND;
  }

  private static PeerMessage parseMessage(byte[] bytes) {
    try {
      return PeerMessage.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
