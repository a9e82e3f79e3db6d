package org.netquorum.southbound.session;

import static org.netquorum.southbound.session.FingerprintReader.readFingerprint;

import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Member;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.confirmation.HopExchange;
import org.netquorum.southbound.wire.IdentityCheck;
import org.netquorum.southbound.wire.IdentityCheck.PortDuration;
import org.netquorum.southbound.wire.IdentityCheck.Step;

/**
 * Detects two switches with one dpid, also if they connect to different controllers.
 *
 * <p>Addresses prove nothing, since one switch may connect through a load balancer too. Instead,
 * all connections of one switch read the same <em>fingerprint</em>: its generation and the hardware
 * addresses of its ports. The owner reads it on its own connection, then on the other one, and then
 * on its own again. If only the middle value differs, two switches are alive at the same time. A
 * switch that restarts or changes meanwhile gives no such result. A clone with an equal fingerprint
 * shows in the duration of a port, whose middle value does not lie between the other two. Ports can
 * change and change back between two reads, so both findings need an interval in which the owner
 * got no port status; otherwise the comparison is repeated.
 *
 * <p>A clone may answer every such read alike. The owner therefore first writes a new
 * <em>marker</em> through its own connection, and the other one must read that marker or a later
 * one.
 */
public final class DuplicateDetector {
  /**
   * How long a duplicate outlasts its last evidence. It covers a reconnect backoff of 8 s, the
   * default of Open vSwitch, so that a reconnection of one switch gives no rule to the other.
   */
  private static final long HOLD_DOWN_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * From a standby's read of the generation until its report arrives at a busy owner. A standby
   * whose generation stays different reports again every second.
   */
  private static final long REPORT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Markers cycle from 1 to this value. */
  private static final int MAX_MARKER = 256;

  private record Duplicate(String detail, long lastSeenNanos) {}

  /** {@code firstNanos} is the time of the first fencing in {@code epoch}. */
  private record Fencing(long epoch, long firstNanos, String remoteAddress) {}

  private final Scheduler scheduler;
  private final HopExchange exchange;
  private final OwnerTable owners;
  private final int localId;
  private final Int2ObjectOpenHashMap<Duplicate> duplicates = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<Fencing> lastFencings = new Int2ObjectOpenHashMap<>();
  private final ComparisonQueue queue = new ComparisonQueue(this::tryCompareStandby);

  /** Repeated once a second. At once, the results of several connections would multiply. */
  private final Set<ComparisonQueue.Key> inconclusiveKeys = new LinkedHashSet<>();

  private IntFunction<List<SwitchSession>> sessionsBySwitch = _ -> List.of();
  private IntConsumer duplicateListener = _ -> {};
  private final Int2IntOpenHashMap lastMarkers = new Int2IntOpenHashMap();

  public DuplicateDetector(
      Scheduler scheduler, HopExchange exchange, OwnerTable owners, int localId) {
    this.scheduler = scheduler;
    this.exchange = exchange;
    this.owners = owners;
    this.localId = localId;
  }

  /** {@code sessionsBySwitch} lists first the session that an owner uses. */
  void start(IntFunction<List<SwitchSession>> sessionsBySwitch, IntConsumer duplicateListener) {
    this.sessionsBySwitch = sessionsBySwitch;
    this.duplicateListener = duplicateListener;
  }

  /**
   * Returns a description with both addresses if the switch has a duplicate, and otherwise null.
   */
  @Nullable String findDuplicate(int switchIndex) {
    Duplicate duplicate = duplicates.get(switchIndex);
    return duplicate == null
            || scheduler.getMonotonicNanos() - duplicate.lastSeenNanos() > HOLD_DOWN_NANOS
        ? null
        : duplicate.detail();
  }

  /** Starts or extends the hold-down of the switch. */
  void addDuplicate(int switchIndex, String detail) {
    duplicates.put(switchIndex, new Duplicate(detail, scheduler.getMonotonicNanos()));
  }

  /**
   * Runs {@code equalAction} once all local connections have proved to lead to the fenced switch.
   */
  void compareLocalConnections(int switchIndex, Runnable equalAction) {
    List<SwitchSession> unverified = new ArrayList<>(sessionsBySwitch.apply(switchIndex));
    if (!unverified.isEmpty()) {
      compareStandbysAfterReconnect(switchIndex, unverified.getFirst());
    }
    if (unverified.size() < 2) {
      equalAction.run();
      return;
    }
    SwitchSession primary = unverified.removeFirst();
    startComparison(
        switchIndex,
        primary,
        comparison -> {
          IdentityCheck check = comparison.build();
          for (SwitchSession other : unverified) {
            compareConnection(
                other,
                check,
                result ->
                    finishComparison(
                        primary,
                        localId,
                        result.build(),
                        isDuplicate -> {
                          if (!isDuplicate && result.getStep() == Step.MATCH) {
                            unverified.remove(other);
                          }
                          if (unverified.isEmpty()) {
                            equalAction.run();
                          }
                        }));
          }
        });
  }

  /** A second fencing in one epoch can give the generation of one switch to another. */
  private void compareStandbysAfterReconnect(int switchIndex, SwitchSession primary) {
    long epoch = owners.getOwner(switchIndex).epoch();
    String address = primary.getChannel().getRemoteAddress();
    Fencing previous = lastFencings.get(switchIndex);
    if (previous == null || previous.epoch() != epoch) {
      lastFencings.put(switchIndex, new Fencing(epoch, scheduler.getMonotonicNanos(), address));
    } else if (!previous.remoteAddress().equals(address)) {
      lastFencings.put(switchIndex, new Fencing(epoch, previous.firstNanos(), address));
      startComparison(switchIndex, primary, exchange::broadcastIdentityCheck);
    }
  }

  /**
   * Called every second. The owner's switch holds the epoch as its generation, so a connection
   * needs a comparison if it has another one, or had that one from its start. A known duplicate is
   * compared again regardless.
   */
  void checkConnections(int switchIndex, List<SwitchSession> sessions) {
    Owner owner = owners.getOwner(switchIndex);
    if (owner.controllerId() == 0) {
      return;
    }
    Consumer<Step> reporter =
        step ->
            exchange.sendIdentityCheck(
                owner.controllerId(),
                IdentityCheck.newBuilder().setStep(step).setSwitchIndex(switchIndex));
    if (findDuplicate(switchIndex) != null) {
      reporter.accept(Step.SUSPECT);
      return;
    }
    for (SwitchSession session : sessions) {
      if (session.isUncompared(owner.epoch())) {
        reporter.accept(Step.UNCOMPARED);
      } else {
        session.runIfSuspect(owner.epoch(), () -> reporter.accept(Step.SUSPECT));
      }
    }
  }

  void onSecondElapsed() {
    queue.onSecondElapsed();
    inconclusiveKeys.forEach(key -> queue.requestComparison(key, /* isSuspect= */ true));
    inconclusiveKeys.clear();
  }

  private boolean tryCompareStandby(ComparisonQueue.Key key) {
    List<SwitchSession> sessions = sessionsBySwitch.apply(key.switchIndex());
    // Before the fencing, every standby connection has another generation.
    if (sessions.isEmpty()
        || (!sessions.getFirst().wasFenced() && findDuplicate(key.switchIndex()) == null)) {
      return false;
    }
    startComparison(
        key.switchIndex(),
        sessions.getFirst(),
        comparison -> exchange.sendIdentityCheck(key.standbyId(), comparison));
    return true;
  }

  void onMessage(IdentityCheck check, int senderId) {
    int switchIndex = check.getSwitchIndex();
    List<SwitchSession> sessions = sessionsBySwitch.apply(switchIndex);
    if (sessions.isEmpty()) {
      return;
    }
    SwitchSession primary = sessions.getFirst();
    ComparisonQueue.Key key = new ComparisonQueue.Key(switchIndex, senderId);
    switch (check.getStep()) {
      case SUSPECT, UNCOMPARED -> {
        // A known duplicate must be found again before its hold-down ends.
        if (findDuplicate(switchIndex) != null) {
          tryCompareStandby(key);
        } else if (check.getStep() == Step.UNCOMPARED) {
          queue.requestComparison(key, /* isSuspect= */ false);
        } else if (!mayPrecedeFencing(switchIndex, primary)) {
          queue.requestComparison(key, /* isSuspect= */ true);
        }
      }
      case COMPARE ->
          sessions.forEach(session ->
              compareConnection(
                  session, check, result -> exchange.sendIdentityCheck(senderId, result)));
      case MATCH, MISMATCH ->
          finishComparison(
              primary,
              senderId,
              check,
              isDuplicate -> {
                queue.endComparison(key);
                if (isDuplicate) {
                  exchange.sendIdentityCheck(senderId, check.toBuilder().setStep(Step.DUPLICATE));
                }
              });
      case DUPLICATE -> recordDuplicate(check);
      case UNRECOGNIZED -> {}
    }
  }

  /** Returns whether a standby's report that arrives now may predate the epoch's generation. */
  private boolean mayPrecedeFencing(int switchIndex, SwitchSession primary) {
    Fencing fencing = lastFencings.get(switchIndex);
    return fencing == null
        || !primary.wasFenced()
        || scheduler.getMonotonicNanos() - fencing.firstNanos() < REPORT_DELAY_NANOS;
  }

  private void startComparison(
      int switchIndex, SwitchSession primary, Consumer<IdentityCheck.Builder> comparisonConsumer) {
    int marker = lastMarkers.get(switchIndex) % MAX_MARKER + 1;
    lastMarkers.put(switchIndex, marker);
    primary.writeMarker(marker);
    int portEventCount = primary.getPortEventCount();
    readFingerprint(
        primary.getChannel(),
        fingerprint -> {
          IdentityCheck.Builder comparison =
              IdentityCheck.newBuilder()
                  .setStep(Step.COMPARE)
                  .setSwitchIndex(switchIndex)
                  .setFingerprint(fingerprint.hash())
                  .setOwnerPortEventCount(portEventCount)
                  .setOwnerDuration(fingerprint.duration())
                  .setOwnerConnection(describeConnection(primary));
          fingerprint.marker().ifPresent(comparison::setOwnerMarker);
          comparisonConsumer.accept(comparison);
        });
  }

  private void compareConnection(
      SwitchSession session, IdentityCheck check, Consumer<IdentityCheck.Builder> resultConsumer) {
    session.markCompared();
    readFingerprint(
        session.getChannel(),
        fingerprint -> {
          IdentityCheck.Builder result =
              check.toBuilder()
                  .setStep(
                      fingerprint.hash() == check.getFingerprint() ? Step.MATCH : Step.MISMATCH)
                  .setOtherDuration(fingerprint.duration())
                  .setOtherConnection(describeConnection(session));
          fingerprint.marker().ifPresent(result::setOtherMarker);
          resultConsumer.accept(result);
        });
  }

  /** Reads the owner's connection again, and passes on whether it has recorded a duplicate. */
  private void finishComparison(
      SwitchSession primary, int peerId, IdentityCheck check, BooleanConsumer resultConsumer) {
    readFingerprint(
        primary.getChannel(),
        fingerprint -> {
          boolean hasOtherValues =
              check.getStep() == Step.MISMATCH
                  || isOutOfOrder(
                      check.getOwnerDuration(), check.getOtherDuration(), fingerprint.duration());
          boolean hasPortEvents = primary.getPortEventCount() != check.getOwnerPortEventCount();
          boolean isDuplicate =
              fingerprint.hash() == check.getFingerprint()
                  && describeConnection(primary).equals(check.getOwnerConnection())
                  && ((hasOtherValues && !hasPortEvents)
                      || lacksMarker(check, fingerprint.marker()));
          if (isDuplicate) {
            recordDuplicate(check);
          } else if (hasOtherValues && hasPortEvents) {
            inconclusiveKeys.add(new ComparisonQueue.Key(check.getSwitchIndex(), peerId));
          } else if (check.getOtherMarker() != 0 && !check.getIsRepeat()) {
            // An earlier marker of a clone can equal one new marker, but not two.
            startComparison(
                check.getSwitchIndex(),
                primary,
                comparison -> exchange.sendIdentityCheck(peerId, comparison.setIsRepeat(true)));
          }
          resultConsumer.accept(isDuplicate);
        });
  }

  /** Concurrent comparisons advance the marker. Another owner changes the fingerprint first. */
  private static boolean lacksMarker(IdentityCheck check, OptionalInt lastMarker) {
    if (!check.hasOwnerMarker() || !check.hasOtherMarker() || lastMarker.isEmpty()) {
      return false;
    }
    int first = check.getOwnerMarker();
    int middle = check.getOtherMarker();
    int last = lastMarker.getAsInt();
    if (first == 0 || last == 0) {
      return first == last && middle != 0;
    }
    return middle == 0
        || Math.floorMod(middle - first, MAX_MARKER) > Math.floorMod(last - first, MAX_MARKER);
  }

  /** Returns whether one port cannot have reported these durations in this order. */
  private static boolean isOutOfOrder(PortDuration first, PortDuration middle, PortDuration last) {
    return first.getPort() == middle.getPort()
        && last.getPort() == middle.getPort()
        && first.getNanos() <= last.getNanos()
        && (middle.getNanos() < first.getNanos() || middle.getNanos() > last.getNanos());
  }

  private String describeConnection(SwitchSession session) {
    return session.getChannel().getRemoteAddress() + " to " + Member.formatId(localId);
  }

  /** Keeps the first description, since each controller sees other source ports. */
  private void recordDuplicate(IdentityCheck check) {
    int switchIndex = check.getSwitchIndex();
    String detail =
        Objects.requireNonNullElse(
            findDuplicate(switchIndex),
            "is not programmed, because two switches connect with its dpid: from %s, and from %s"
                .formatted(check.getOwnerConnection(), check.getOtherConnection()));
    addDuplicate(switchIndex, detail);
    duplicateListener.accept(switchIndex);
  }
}
