package org.netquorum.consensus.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntBinaryOperator;
import java.util.random.RandomGenerator;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.model.EventQueue;
import org.netquorum.runtime.PeerHealth;

/**
 * Delivers messages with delay, loss, duplication, reordering and one-way partitions. A host's
 * address is its controller id, and a clone has an address of its own. Unlike the real transport,
 * the network does not refuse a clone: a sender that reaches both hosts switches between them at
 * random.
 */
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
  private final int controllerCount;
  private final boolean[][] prefersClone;
  private Filter dropFilter;
  private double faultProbability;
  private IntBinaryOperator roundTripMillis;

  private long trafficHash;

  /** The FIFO links that limit all that a controller sends, or receives, by its id. */
  private final Map<Integer, SlowLink> uplinks = new HashMap<>();

  private final Map<Integer, SlowLink> downlinks = new HashMap<>();

  /** The links that limit one connection, by the ids of its sender and receiver. */
  private final Map<List<Integer>, SlowLink> connectionLinks = new HashMap<>();

  SimulatedNetwork(SimulatedCluster cluster, int controllerCount) {
    this.cluster = cluster;
    this.controllerCount = controllerCount;
    int addressCount = 2 * controllerCount + 1;
    prefersClone = new boolean[addressCount][addressCount];
    blocked = new boolean[addressCount][addressCount];
    alive = new boolean[addressCount][addressCount];
    lastArrivalNanos = new long[addressCount][addressCount];
  }

  /** Returns the number that stands for the clone of {@code id} in a partition. */
  int getCloneAddress(int id) {
    return controllerCount + id;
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

  /** Replaces the line of regions with the round-trip times between pairs of regions. */
  void setRoundTripMillis(IntBinaryOperator millis) {
    roundTripMillis = millis;
  }

  SlowLink limitUplink(int id, double rateMbps) {
    uplinks.put(id, new SlowLink(cluster.getEvents(), rateMbps));
    return uplinks.get(id);
  }

  /** Unlike with {@link #limitUplink}, messages to different receivers progress concurrently. */
  void limitUplinkPerConnection(int id, double rateMbps) {
    for (int receiverId = 1; receiverId <= controllerCount; receiverId++) {
      limitConnection(id, receiverId, rateMbps);
    }
  }

  void limitConnection(int senderId, int receiverId, double rateMbps) {
    connectionLinks.put(List.of(senderId, receiverId), new SlowLink(cluster.getEvents(), rateMbps));
  }

  SlowLink limitDownlink(int id, double rateMbps) {
    downlinks.put(id, new SlowLink(cluster.getEvents(), rateMbps));
    return downlinks.get(id);
  }

  int getIncompleteMessageBytes(int senderId, int receiverId) {
    SlowLink link = findSlowLink(senderId, receiverId);
    return link == null ? 0 : link.getTransmittedBytes(senderId, receiverId);
  }

  private SlowLink findSlowLink(int senderId, int receiverId) {
    return connectionLinks.getOrDefault(
        List.of(senderId, receiverId), downlinks.getOrDefault(receiverId, uplinks.get(senderId)));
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
    List<SimulatedController> hosts = cluster.getHosts();
    for (int local = 1; local < alive.length; local++) {
      Arrays.fill(alive[local], false);
      for (SimulatedController host : hosts) {
        int peer = getAddress(host);
        alive[local][host.getId()] |=
            !blocked[local][peer] && !blocked[peer][local] && host.isRunning();
      }
    }
  }

  PeerHealth createHealth(SimulatedController host) {
    int localId = host.getId();
    return new PeerHealth() {
      @Override
      public boolean isAlive(int controllerId) {
        return controllerId == localId || alive[getAddress(host)][controllerId];
      }

      @Override
      public long getRoundTripNanos(int controllerId) {
        return controllerId == localId ? 0 : 2 * getDelayNanos(localId, controllerId);
      }
    };
  }

  void send(SimulatedController sender, int receiverId, byte[] bytes) {
    if (receiverId > controllerCount) {
      // A damaged message can name a controller that does not exist. It has no connection.
      return;
    }
    int senderId = sender.getId();
    SimulatedController receiver = selectHost(getAddress(sender), receiverId);
    InvariantViolation.check(senderId != receiverId, this, () -> "message to the sender itself");
    long nowNanos = cluster.getEvents().getNanos();

    trafficHash =
        31 * trafficHash + Objects.hash(nowNanos, senderId, receiverId, Arrays.hashCode(bytes));
    PeerMessage message = parseMessage(bytes);
    cluster.getInvariants().forEach(invariant -> invariant.onSend(sender, message));
    if (dropFilter == null || !dropFilter.matches(senderId, receiverId, message)) {
      Runnable transmission =
          () -> scheduleDelivery(sender, receiver, () -> receiver.receive(senderId, bytes));
      SlowLink link = findSlowLink(senderId, receiverId);
      if (link == null) {
        transmission.run();
      } else {
        link.addMessage(senderId, receiverId, bytes.length, transmission);
      }
    }
  }

  void sendOtherMessage(
      SimulatedController sender, int receiverId, Consumer<SimulatedController> onDelivery) {
    SimulatedController receiver = selectHost(getAddress(sender), receiverId);
    scheduleDelivery(sender, receiver, () -> onDelivery.accept(receiver));
  }

  private void scheduleDelivery(
      SimulatedController sender, SimulatedController receiver, Runnable delivery) {
    int source = getAddress(sender);
    int destination = getAddress(receiver);
    long nowNanos = cluster.getEvents().getNanos();
    RandomGenerator random = cluster.getRandom();
    if (blocked[source][destination] || random.nextDouble() < faultProbability) {
      return;
    }
    if (random.nextDouble() < 2 * faultProbability) {
      long maxDelayMillis = random.nextInt(4) == 0 ? 3000 : 100;
      cluster
          .getEvents()
          .schedule(random.nextLong(maxDelayMillis * EventQueue.MILLISECOND), delivery);
      if (random.nextBoolean()) {
        return;
      }
    }
    long delayNanos =
        getDelayNanos(sender.getId(), receiver.getId()) + random.nextLong(REGION_DELAY_NANOS / 2);
    long[] arrivals = lastArrivalNanos[source];
    arrivals[destination] = Math.max(arrivals[destination], nowNanos + delayNanos);
    cluster.getEvents().schedule(arrivals[destination] - nowNanos, delivery);
  }

  private int getAddress(SimulatedController host) {
    return host.equals(cluster.getController(host.getId()))
        ? host.getId()
        : getCloneAddress(host.getId());
  }

  private SimulatedController selectHost(int source, int receiverId) {
    SimulatedController original = cluster.getController(receiverId);
    SimulatedController clone = cluster.findClone(receiverId).orElse(null);
    if (clone == null || !clone.isRunning() || blocked[source][getCloneAddress(receiverId)]) {
      return original;
    }
    prefersClone[source][receiverId] ^= cluster.getRandom().nextInt(50) == 0;
    return prefersClone[source][receiverId] || !original.isRunning() || blocked[source][receiverId]
        ? clone
        : original;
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

  /** By default, the regions lie on a line. */
  long getDelayNanos(int senderId, int receiverId) {
    ClusterSettings settings = cluster.getSettings();
    if (roundTripMillis != null) {
      return roundTripMillis.applyAsInt(
              settings.getRegion(senderId), settings.getRegion(receiverId))
          * EventQueue.MILLISECOND
          / 2;
    }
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
