package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LegRole;
import org.netquorum.model.PathOverhead;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.runtime.Scheduler;

/**
 * Gives each installed path the form that its links support, for the duration of one leadership
 * (journal/path-conversion.md). A path gets segments once they are known to carry its packets, and
 * per-hop rules again if a link keeps failing the probe of their size. A conversion is a move onto
 * the same links, so it is make before break and needs no bandwidth.
 */
final class PathConverter {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int SLOTS_PER_TICK = 4096;
  private static final int LINKS_PER_TICK = 4096;

  /** With the tick, this limits conversions to about 1,000 per second. */
  private static final int MAX_UNCONFIRMED_COUNT = 256;

  /** A conversion that stays unconfirmed for this long no longer delays others. */
  private static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A link reports no size while its owner measures it, which takes less time than this. */
  private static final long SMALL_MTU_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Conversion(int slot, long revision, long startNanos) {}

  private final DecisionLog log;
  private final ReplicaState state;
  private final Scheduler scheduler;
  private final PathSearch view;
  private final Supplier<MemoryBudget> budget;
  private final PathRules pathRules;
  private final List<Conversion> unconfirmed = new ArrayList<>();

  /** The links that were up and too small for segments at each visit, by the time of the first. */
  private final Int2LongMap smallLinks = new Int2LongOpenHashMap();

  /** The records on links that have been small for {@link #SMALL_MTU_NANOS}. */
  private final BitSet slotsOnSmallLinks = new BitSet();

  private int nextSlot;
  private int nextLink;

  PathConverter(
      DecisionLog log, Scheduler scheduler, PathSearch view, Supplier<MemoryBudget> budget) {
    this.log = log;
    this.scheduler = scheduler;
    this.view = view;
    this.budget = budget;
    state = log.getState();
    pathRules = new PathRules(log, view::getVerifiedMtuBytes);
  }

  void start() {
    scheduler.schedule(
        TICK_NANOS,
        () -> {
          if (!log.isClosed()) {
            runTick();
            start();
          }
        });
  }

  private void runTick() {
    long nowNanos = scheduler.getNanos();
    unconfirmed.removeIf(conversion -> {
      EncodedRecord record = state.viewRecord(conversion.slot());
      return record == null
          || record.getConfirmedRevision() >= conversion.revision()
          || nowNanos - conversion.startNanos() >= CONFIRMATION_TIMEOUT_NANOS;
    });
    if (slotsOnSmallLinks.isEmpty()) {
      visitLinks(nowNanos);
    }
    int visitCount = 0;
    for (int slot = slotsOnSmallLinks.nextSetBit(0);
        slot >= 0 && canVisit(visitCount++);
        slot = slotsOnSmallLinks.nextSetBit(slot + 1)) {
      slotsOnSmallLinks.clear(slot);
      convertRecord(slot, /* toSegments= */ false);
    }
    int slotLimit = state.hasPerHopPaths() ? state.getSlotLimit() : 0;
    for (int count = 0; count < slotLimit && canVisit(count); count++) {
      nextSlot = nextSlot < slotLimit ? nextSlot : 0;
      convertRecord(nextSlot++, /* toSegments= */ true);
    }
  }

  private boolean canVisit(int visitCount) {
    return visitCount < SLOTS_PER_TICK && unconfirmed.size() < MAX_UNCONFIRMED_COUNT;
  }

  private void visitLinks(long nowNanos) {
    int linkCount = state.getInventory().getDirectedLinkCount();
    for (int count = Math.min(linkCount, LINKS_PER_TICK); count > 0; count--) {
      int link = nextLink++ % linkCount;
      nextLink %= linkCount;
      if (!PathOverhead.restrictsSegments(view.getVerifiedMtuBytes(link))
          || !view.areLinksUp(new int[] {link})) {
        smallLinks.remove(link);
      } else if (nowNanos - smallLinks.computeIfAbsent(link, (int _) -> nowNanos)
          >= SMALL_MTU_NANOS) {
        state.getIndex().forEachOnLink(link, slotsOnSmallLinks::set);
      }
    }
  }

  private void convertRecord(int slot, boolean toSegments) {
    convertPath(slot, LegRole.FORWARD_PRIMARY, toSegments);
    convertPath(slot, LegRole.FORWARD_STANDBY, toSegments);
  }

  private void convertPath(int slot, LegRole role, boolean toSegments) {
    EncodedRecord encoded = state.viewRecord(slot);
    if (encoded == null
        || !encoded.isLegActive(role)
        || encoded.hasSegments(encoded.getLastPath(role)) == toSegments
        || !encoded.arePathsConfirmed()) {
      return;
    }
    // The test precedes the decoding, since most per-hop paths stay so in each cycle.
    int path = encoded.getLastPath(role);
    int mtuBytes = Integer.MAX_VALUE;
    for (int hop = 0; toSegments && hop < encoded.getHopCount(path); hop++) {
      mtuBytes = Math.min(mtuBytes, view.getVerifiedMtuBytes(encoded.getLink(path, hop)));
    }
    if (!PathOverhead.allowsConversion(Payload.IPV4, mtuBytes)) {
      return;
    }
    int[] links = encoded.decodePath(path).links();
    ReservationRecord record = encoded.decode();
    if (view.areLinksUp(links)
        && pathRules.convertRecord(budget.get(), record, role.isStandby(), toSegments)) {
      log.addKey(ReservationKeys.hashId(record.id()));
      log.endDecision();
      unconfirmed.add(new Conversion(slot, state.getLastSequence(), scheduler.getNanos()));
    }
  }
}
