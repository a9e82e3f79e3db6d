package org.netquorum.southbound.confirmation;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.LabelRule;
import org.netquorum.model.Leg;
import org.netquorum.model.LegRole;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.ReservationRecord;
import org.netquorum.runtime.Scheduler;

/**
 * Knows which rules are confirmed for the unconfirmed paths that start at the owned switches. Each
 * {@code record} parameter is one direction of a reservation.
 *
 * <p>The owner of a rule confirms it unasked to the ingress owner of each new path that uses it,
 * which is the fast path. A waiting ingress also asks for the missing confirmations, repeatedly,
 * which covers lost messages and changes of either owner.
 */
public final class HopConfirmationTracker implements HopExchange.Listener {
  private static final long QUERY_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long FIRST_QUERY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long MAX_QUERY_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the work of one tick. The remaining paths come first in the next one. */
  private static final int MAX_QUERIES_PER_TICK = 8192;

  /** The state of all hops of one path. */
  public enum HopStatus {
    PENDING,
    /** Pending for so long that the hops had to be queried. */
    OVERDUE,
    CONFIRMED
  }

  private static final class AwaitedPath {
    final int source;
    final DecisionPosition decision;
    final List<LabelRule> rules;

    /** By rule: the connection that confirmed it. The path is in {@code pathsByRule} otherwise. */
    final @Nullable SwitchConnectionId[] connections;

    int missingCount;

    /** Null unless an ingress waits. */
    @Nullable Runnable listener;

    long queryPeriodNanos;
    long nextQueryNanos;

    AwaitedPath(int source, DecisionPosition decision, List<LabelRule> rules) {
      this.source = source;
      this.decision = decision;
      this.rules = rules;
      connections = new SwitchConnectionId[rules.size()];
    }
  }

  private final Scheduler scheduler;
  private final HopExchange exchange;
  private final OwnerTable owners;
  private final ConfirmationStore confirmations;

  /** The current path of each leg, until the log has its confirmation. */
  private final Long2ObjectOpenHashMap<AwaitedPath> pathsByLeg = new Long2ObjectOpenHashMap<>();

  private final Map<RuleId, Set<AwaitedPath>> pathsByRule = new HashMap<>();
  private final ObjectLinkedOpenHashSet<AwaitedPath> waitingPaths = new ObjectLinkedOpenHashSet<>();

  /** Many paths wait for one shared rule, so it is queried at most once per tick. */
  private Set<RuleId> queriedRules = new HashSet<>();

  public HopConfirmationTracker(Scheduler scheduler, HopExchange exchange, OwnerTable owners) {
    this.scheduler = scheduler;
    this.exchange = exchange;
    this.owners = owners;
    confirmations = new ConfirmationStore(owners);
  }

  public void start() {
    scheduler.repeat(QUERY_TICK_NANOS, this::queryMissingRules);
    scheduler.repeat(MAX_QUERY_PERIOD_NANOS, this::discardUnused);
  }

  /** Returns whether {@code leg} has a current path whose confirmation is not logged. */
  public static boolean awaitsConfirmation(Leg leg) {
    return leg.isActive() && !leg.isPathConfirmed();
  }

  /**
   * Starts to collect the confirmations of {@code rules}, which are those of the current path of
   * the leg {@code role}. The term of {@code decision} may be later than that of the path.
   */
  public void putPath(
      ReservationRecord record, LegRole role, DecisionPosition decision, List<LabelRule> rules) {
    AwaitedPath previous = pathsByLeg.get(computeLegKey(record, role));
    if (previous == null || previous.decision.sequence() != decision.sequence()) {
      removePath(record, role);
      AwaitedPath path = new AwaitedPath(record.demand().source(), decision, rules);
      pathsByLeg.put(computeLegKey(record, role), path);
      updateConfirmations(path);
    }
  }

  /**
   * Returns the status of the hops of the current path of {@code leg}. While they are not
   * confirmed, it runs {@code listener} when the status changes and at each repeated query.
   *
   * @param queriesAtOnce whether an earlier owner or session got the unasked confirmations
   */
  public HopStatus awaitHops(
      ReservationRecord record, Leg leg, boolean queriesAtOnce, Runnable listener) {
    // A logged confirmation proves that an ingress owner has had those of all hops.
    if (!awaitsConfirmation(leg)) {
      return HopStatus.CONFIRMED;
    }
    return awaitConfirmations(record, leg, queriesAtOnce, listener);
  }

  /** Like {@link #awaitHops}, but a logged confirmation does not count. */
  public HopStatus awaitConfirmations(
      ReservationRecord record, Leg leg, boolean queriesAtOnce, Runnable listener) {
    AwaitedPath awaited = pathsByLeg.get(computeLegKey(record, leg.role()));
    if (awaited == null || awaited.decision.sequence() != leg.paths().getLast().revision()) {
      return HopStatus.PENDING; // The switch has another owner.
    }
    boolean hasLostConfirmation = updateConfirmations(awaited);
    if (awaited.missingCount == 0) {
      endWait(awaited);
      return HopStatus.CONFIRMED;
    }
    boolean startsWait = waitingPaths.add(awaited);
    awaited.listener = listener;
    if (startsWait) {
      awaited.queryPeriodNanos = FIRST_QUERY_NANOS;
      awaited.nextQueryNanos = scheduler.getNanos() + FIRST_QUERY_NANOS;
    }
    if (hasLostConfirmation || (startsWait && queriesAtOnce)) {
      sendQueries(awaited);
    }
    return awaited.queryPeriodNanos > FIRST_QUERY_NANOS ? HopStatus.OVERDUE : HopStatus.PENDING;
  }

  /** Ends the waits for the paths of {@code record}, but keeps their confirmations. */
  public void cancelWait(ReservationRecord record) {
    for (Leg leg : record.legs()) {
      AwaitedPath path = findPath(record, leg.role());
      if (path != null) {
        endWait(path);
      }
    }
  }

  /** Forgets the path of a leg, which {@code record} may have lost. */
  public void removePath(ReservationRecord record, LegRole role) {
    AwaitedPath path = findPath(record, role);
    if (path != null) {
      pathsByLeg.remove(computeLegKey(record, role));
      releasePath(path);
    }
  }

  /** Returns null also if the leg has a path of a later revision of the slot. */
  private @Nullable AwaitedPath findPath(ReservationRecord record, LegRole role) {
    AwaitedPath path = pathsByLeg.get(computeLegKey(record, role));
    return path != null && path.decision.sequence() <= record.revision() ? path : null;
  }

  private static long computeLegKey(ReservationRecord record, LegRole role) {
    return (long) role.ordinal() << Integer.SIZE | record.slot();
  }

  private void endWait(AwaitedPath path) {
    if (path.listener != null) {
      path.listener = null;
      waitingPaths.remove(path);
    }
  }

  private void releasePath(AwaitedPath path) {
    endWait(path);
    for (int index = 0; path.missingCount > 0 && index < path.rules.size(); index++) {
      removeFromRule(RuleId.of(path.rules.get(index)), path);
    }
  }

  private void removeFromRule(RuleId id, AwaitedPath path) {
    pathsByRule.computeIfPresent(
        id, (_, paths) -> paths.remove(path) && paths.isEmpty() ? null : paths);
  }

  /**
   * Drops the confirmations that have ended, and takes stored ones. Returns whether one is lost.
   */
  private boolean updateConfirmations(AwaitedPath path) {
    boolean hasLostConfirmation = false;
    path.missingCount = 0;
    for (int index = 0; index < path.rules.size(); index++) {
      SwitchConnectionId previous = path.connections[index];
      if (previous != null && confirmations.isCurrent(previous)) {
        continue;
      }
      RuleId id = RuleId.of(path.rules.get(index));
      if (tryAccept(path, index, confirmations.findConfirmation(id))) {
        removeFromRule(id, path);
      } else {
        path.connections[index] = null;
        path.missingCount++;
        pathsByRule.computeIfAbsent(id, _ -> new ObjectLinkedOpenHashSet<>(1)).add(path);
        hasLostConfirmation |= previous != null;
      }
    }
    return hasLostConfirmation;
  }

  private boolean tryAccept(AwaitedPath path, int index, @Nullable Confirmation confirmation) {
    if (confirmation == null
        || !confirmation.confirmsRule(path.rules.get(index), path.decision)
        || !confirmations.isCurrent(confirmation.connection())) {
      return false;
    }
    path.connections[index] = confirmation.connection();
    return true;
  }

  @Override
  public void onConfirmed(Confirmation confirmation) {
    confirmations.addConfirmation(confirmation);
    RuleId id = confirmation.id();
    for (AwaitedPath path : List.copyOf(pathsByRule.getOrDefault(id, Set.of()))) {
      for (int index = 0; index < path.rules.size(); index++) {
        if (path.connections[index] == null
            && id.equals(RuleId.of(path.rules.get(index)))
            && tryAccept(path, index, confirmation)) {
          removeFromRule(id, path);
          path.missingCount--;
        }
      }
      if (path.missingCount == 0 && path.listener != null) {
        path.listener.run();
      }
    }
  }

  @Override
  public void onConnectionEnded(SwitchConnectionId connection) {
    confirmations.endConnectionsBefore(connection.getNext());
  }

  private void sendQueries(AwaitedPath path) {
    for (int index = 0; index < path.rules.size(); index++) {
      RuleId id = RuleId.of(path.rules.get(index));
      if (path.connections[index] == null && queriedRules.add(id)) {
        exchange.sendQuery(id);
      }
    }
  }

  private void queryMissingRules() {
    long nowNanos = scheduler.getNanos();
    queriedRules = queriedRules.isEmpty() ? queriedRules : new HashSet<>();
    List<AwaitedPath> duePaths = new ArrayList<>();
    int queryCount = 0;
    for (var paths = waitingPaths.iterator();
        paths.hasNext() && queryCount < MAX_QUERIES_PER_TICK; ) {
      AwaitedPath path = paths.next();
      if (path.missingCount > 0 && nowNanos - path.nextQueryNanos >= 0) {
        duePaths.add(path);
        queryCount += path.missingCount;
      }
    }
    for (AwaitedPath path : duePaths) {
      path.queryPeriodNanos = Math.min(2 * path.queryPeriodNanos, MAX_QUERY_PERIOD_NANOS);
      path.nextQueryNanos = nowNanos + path.queryPeriodNanos;
      waitingPaths.addAndMoveToLast(path);
      updateConfirmations(path);
      sendQueries(path);
      if (path.listener != null) {
        path.listener.run();
      }
    }
  }

  private void discardUnused() {
    confirmations.discardOlder();
    pathsByLeg
        .values()
        .removeIf(path -> {
          boolean isUnused = owners.getOwner(path.source).controllerId() != exchange.getLocalId();
          if (isUnused) {
            releasePath(path);
          }
          return isUnused;
        });
  }
}
