package org.netquorum.southbound.rules;

import static org.netquorum.model.TableKind.NO_LIMIT;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.TableKind;

/**
 * The number of rules or meters that one switch holds at most: the declared limit, or the lower
 * count at which the switch last refused an addition as full. Without a declared limit that count
 * is reported, so that admission books against it.
 *
 * <p>Paths avoid a switch that is full or refuses, so soon no command tests it any more. A {@link
 * CapacityProbe} therefore ends the condition once the switch accepts an entry, and the learned
 * limit once it accepts one more than that. A switch may limit each flow table separately, so the
 * probe adds its rules to the table that refused, or else to each table of paths in turn.
 */
final class TableLimit {
  private static final long SYNCHRONIZATION_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_PROBE_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long MAX_PROBE_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Probes of a limit take this fraction of the switch's time, within those bounds. */
  private static final int PROBE_TIME_DIVISOR = 20;

  /** A probe that takes longer has waited for the switch or a connection, which costs neither. */
  private static final long MAX_NANOS_PER_PROBE_ENTRY = TimeUnit.MILLISECONDS.toNanos(10);

  private final OwnedSwitchState owned;
  private final RuleContext context;
  private final TableKind kind;
  private final Reconciler reconciler;
  private int declared;
  private int learned = NO_LIMIT;

  /** Whether the state lacks the last change of {@code learned}. */
  private boolean isUnlogged;

  /**
   * The flow tables that must each accept a probe before the learned limit ends. Empty until a
   * probe or a refusal, since the state does not name the table of a limit.
   */
  private List<Integer> untestedTables = List.of();

  private long nextSynchronizationNanos;
  private long probeEndNanos;
  private long probePauseNanos = MIN_PROBE_PAUSE_NANOS;
  private @Nullable CapacityProbe probe;

  /** The last probe, if it passed. That of the next table starts once its rules are deleted. */
  private @Nullable CapacityProbe passedProbe;

  TableLimit(OwnedSwitchState owned, TableKind kind, Reconciler reconciler) {
    this.owned = owned;
    this.kind = kind;
    this.reconciler = reconciler;
    context = owned.getRules().getContext();
    long nowNanos = context.scheduler().getNanos();
    probeEndNanos = nowNanos - probePauseNanos;
    synchronize(nowNanos);
  }

  int get() {
    return Math.min(declared, learned);
  }

  SwitchCondition getCondition() {
    return kind == TableKind.RULES ? SwitchCondition.REFUSED_RULE : SwitchCondition.REFUSED_METER;
  }

  /** Reads the limits of the state, and reports what it lacks. Another owner may have reported. */
  private void synchronize(long nowNanos) {
    nextSynchronizationNanos = nowNanos + SYNCHRONIZATION_PERIOD_NANOS;
    int switchIndex = owned.getIndex();
    declared = kind.getDeclaredLimit(context.inventory().get().getSwitchAttributes(switchIndex));
    int logged = context.learnedLimits().get(switchIndex, kind);
    if (declared == NO_LIMIT) {
      isUnlogged &= logged != learned;
      learned = isUnlogged ? learned : logged;
    }
    int expected = declared == NO_LIMIT ? learned : NO_LIMIT;
    if (logged != expected) {
      context.tableLimitListener().onTableLimitLearned(switchIndex, kind, expected);
    }
  }

  /** The switch has refused an addition as full while it held {@code installedCount} entries. */
  void learn(int installedCount) {
    boolean isFirst = learned == NO_LIMIT;
    isUnlogged |= installedCount != learned;
    learned = installedCount;
    if (isFirst || installedCount == NO_LIMIT) {
      synchronize(context.scheduler().getNanos());
    }
  }

  /** While a limit is learned, only a full table replaces the table that probes test. */
  void onRuleRefused(int table, boolean isTableFull) {
    if (isTableFull || learned == NO_LIMIT) {
      untestedTables = List.of(table);
    }
  }

  void onAccepted(int installedCount) {
    if (installedCount > learned) {
      learn(installedCount);
    }
  }

  void tick(long nowNanos) {
    if (nowNanos - nextSynchronizationNanos >= 0) {
      synchronize(nowNanos);
    }
    boolean hasCondition = owned.hasCondition(getCondition());
    if ((learned != NO_LIMIT || hasCondition)
        && probe == null
        && (nowNanos - probeEndNanos >= (hasCondition ? MIN_PROBE_PAUSE_NANOS : probePauseNanos)
            || (passedProbe != null && !passedProbe.hasInstalledRules()))
        && !reconciler.getRefusals().hasRetriedRefusal(getCondition())) {
      startProbe(nowNanos);
    }
  }

  private void startProbe(long startNanos) {
    passedProbe = null;
    int probedLimit = learned;
    LongSupplier distance =
        () -> probedLimit + 1L - reconciler.getOccupancy(kind).getInstalledCount();
    boolean reachesLimit =
        learned < declared && distance.getAsLong() <= CapacityProbe.MAX_ENTRY_COUNT;
    if (untestedTables.isEmpty()) {
      untestedTables =
          kind == TableKind.RULES ? owned.getRules().getPipeline().listPathTables() : List.of(0);
    }
    if (reachesLimit || owned.hasCondition(getCondition())) {
      probe =
          new CapacityProbe(
              owned,
              reconciler,
              kind,
              untestedTables.getFirst(),
              reachesLimit ? distance : () -> 0,
              acceptedCount -> finishProbe(startNanos, probedLimit, acceptedCount));
    }
  }

  private void finishProbe(long startNanos, int probedLimit, int acceptedCount) {
    probeEndNanos = context.scheduler().getNanos();
    long busyNanos =
        Math.min(probeEndNanos - startNanos, MAX_NANOS_PER_PROBE_ENTRY * (acceptedCount + 1));
    probePauseNanos =
        Math.clamp(PROBE_TIME_DIVISOR * busyNanos, MIN_PROBE_PAUSE_NANOS, MAX_PROBE_PAUSE_NANOS);
    CapacityProbe finished = probe;
    probe = null;
    if (acceptedCount > 0 && !reconciler.getRefusals().hasRefusal(getCondition())) {
      owned.clearCondition(getCondition());
    }
    if (learned > probedLimit) {
      untestedTables = untestedTables.subList(1, untestedTables.size());
      passedProbe = untestedTables.isEmpty() ? null : finished;
      learn(untestedTables.isEmpty() ? NO_LIMIT : probedLimit);
    }
  }

  boolean isProbing() {
    return probe != null;
  }

  void cancelProbe() {
    if (probe != null) {
      probe.finish();
    }
  }
}
