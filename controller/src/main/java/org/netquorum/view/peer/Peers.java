package org.netquorum.view.peer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Member;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.view.wire.ViewMessage;

/** The other controllers: membership, distance, and the timestamps that each message echoes. */
public final class Peers {
  private final Member localMember;
  private final long localStream;
  private final Supplier<List<Member>> memberSupplier;
  private final PeerHealth health;
  private final FragmentChannel channel;
  private final ViewClock clock;
  private final long[] echoStreams = new long[Member.MAX_ID + 1];
  private final long[] echoNanos = new long[Member.MAX_ID + 1];
  private final long[] receivedMonotonicNanos = new long[Member.MAX_ID + 1];
  private final long[] receivedTicks = new long[Member.MAX_ID + 1];
  private final @Nullable String[] regions = new String[Member.MAX_ID + 1];
  private List<Member> members = List.of();
  private Map<String, List<Integer>> idsByRegion = Map.of();

  public Peers(
      Member localMember,
      Supplier<List<Member>> memberSupplier,
      PeerHealth health,
      PeerChannel channel,
      ViewClock clock,
      RandomGenerator random) {
    this.localMember = localMember;
    this.localStream = (random.nextLong() << Byte.SIZE) | localMember.id();
    this.memberSupplier = memberSupplier;
    this.health = health;
    this.channel = new FragmentChannel(channel, clock, localStream);
    this.clock = clock;
    Arrays.fill(receivedTicks, ViewClock.NEVER);
  }

  /** Returns the controller of a stream, which identifies one process of that controller. */
  public static int getControllerId(long stream) {
    return (int) (stream & 0xff);
  }

  public long getLocalStream() {
    return localStream;
  }

  public int getLocalId() {
    return localMember.id();
  }

  public String getLocalRegion() {
    return localMember.region();
  }

  public boolean isInLocalRegion(int controllerId) {
    return localMember.region().equals(regions[controllerId]);
  }

  public int getMemberCount() {
    return members.size();
  }

  /** Returns each region's controllers in descending order of id. */
  public Map<String, List<Integer>> getIdsByRegion() {
    return idsByRegion;
  }

  public void refreshMembers() {
    List<Member> current = memberSupplier.get();
    if (current.equals(members)) {
      return;
    }
    members = current;
    idsByRegion = new TreeMap<>();
    for (Member member :
        current.stream().sorted(Comparator.comparingInt(Member::id).reversed()).toList()) {
      regions[member.id()] = member.region();
      idsByRegion.computeIfAbsent(member.region(), _ -> new ArrayList<>()).add(member.id());
    }
  }

  /** Accepts the id of any stream, also one that is not a member. */
  public boolean isAlive(int controllerId) {
    return regions[controllerId] != null && health.isAlive(controllerId);
  }

  public boolean isDegraded(int controllerId) {
    return health.isDegraded(controllerId);
  }

  public long getRoundTripTicks(int controllerId) {
    return Math.ceilDiv(health.getRoundTripNanos(controllerId), ViewClock.TICK_NANOS);
  }

  public long getReceivedTick(int controllerId) {
    return receivedTicks[controllerId];
  }

  /** Returns up to {@code count} live controllers other than this one, nearest first. */
  public List<Integer> findNearestPeers(int count) {
    return count <= 0
        ? List.of()
        : selectNearest(
            members.stream().map(Member::id).filter(id -> id != getLocalId()).toList(), count);
  }

  /** Returns up to {@code count} live controllers of {@code candidateIds}, nearest first. */
  public List<Integer> selectNearest(List<Integer> candidateIds, int count) {
    record Distance(int id, long roundTripNanos) {}
    // Another thread updates the round-trip times, so they are copied before the sort.
    return candidateIds.stream()
        .filter(health::isAlive)
        .map(id -> new Distance(id, health.getRoundTripNanos(id)))
        .sorted(Comparator.comparingLong(Distance::roundTripNanos))
        .limit(count)
        .map(Distance::id)
        .toList();
  }

  /**
   * Returns the {@code count} controllers that hold the load of {@code ownerId}: the owner, its
   * region, then the others, each in cyclic order of id. Every controller computes the same list.
   */
  public List<Integer> getLoadReplicas(int ownerId, int count) {
    return members.stream()
        .sorted(
            Comparator.comparing((Member member) -> !member.region().equals(regions[ownerId]))
                .thenComparingInt(member -> Math.floorMod(member.id() - ownerId, regions.length)))
        .limit(count)
        .map(Member::id)
        .toList();
  }

  /**
   * Returns the time at which to measure the ages of feeds for a peer. The peer counts them from
   * its echoed timestamp, so the time since the receipt of that timestamp would count twice.
   */
  public long getAgeReferenceNanos(int controllerId) {
    // Measured first, so that a pause between the two clocks increases the ages.
    long heldNanos = clock.getMinimumElapsedNanos(receivedMonotonicNanos[controllerId]);
    return clock.getNanos() - heldNanos;
  }

  /** Sends {@code message}, whose ages must have been measured in the current task. */
  public void send(int controllerId, ViewMessage.Builder message) {
    message
        .setStream(localStream)
        .setSentNanos(clock.getNanos())
        .setEchoStream(echoStreams[controllerId])
        .setEchoNanos(echoNanos[controllerId]);
    channel.sendMessage(controllerId, message.build());
  }

  public boolean isReceivingFragments() {
    return channel.isReceivingFragments();
  }

  public FragmentChannel getChannel() {
    return channel;
  }

  /** Returns the local timestamp that {@code message} echoes, or {@link ViewClock#NEVER}. */
  public long recordReceipt(int senderId, ViewMessage message) {
    echoStreams[senderId] = message.getStream();
    echoNanos[senderId] = message.getSentNanos();
    receivedTicks[senderId] = clock.getTick();
    receivedMonotonicNanos[senderId] = clock.getMonotonicNanos();
    return message.getEchoStream() == localStream
        ? Math.clamp(message.getEchoNanos(), ViewClock.NEVER, clock.getNanos())
        : ViewClock.NEVER;
  }
}
