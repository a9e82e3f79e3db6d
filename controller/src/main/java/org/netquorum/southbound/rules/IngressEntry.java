package org.netquorum.southbound.rules;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.InstallListener;
import org.netquorum.model.Leg;
import org.netquorum.model.LegRole;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.runtime.PathStage;
import org.netquorum.southbound.confirmation.HopConfirmationTracker;
import org.netquorum.southbound.confirmation.HopConfirmationTracker.HopStatus;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.ModifyMeter;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.IsolationRules;
import org.netquorum.southbound.rules.DesiredState.MeterRate;
import org.netquorum.southbound.rules.IngressState.Overlaps;
import org.netquorum.southbound.rules.OverlapGuard.Coverage;
import org.netquorum.southbound.rules.TableChange.Step;

/**
 * The ingress rule for one match. It collects the inputs of {@link IngressState}, and confirms the
 * records that the switch reflects.
 */
final class IngressEntry extends RuleEntry {
  private final FlowMatch match;
  private final List<ReservationRecord> records = new ArrayList<>(1);

  /** The {@link #computeLegKey} of each leg whose revision was reported since the listing. */
  private final IntSet reportedLegs = new IntArraySet(0);

  /** Null unless the table is attached, and the active record has a standby leg. */
  private SwitchoverIndex.@Nullable Registration switchover;

  /** Null unless the unreleased record has a standby path. */
  private @Nullable ReturnGuard returnGuard;

  /** The revision that {@link #confirmEarlierPath} has reported since the listing, or 0. */
  private long reportedPathRevision;

  /** The unreleased record at the last meter command, until {@link #confirmMeteredRevision}. */
  private @Nullable ReservationRecord meteredRecord;

  private @Nullable FlowRule installedRule;

  /** Caches {@link #getConvertedRule}, which each evaluation needs. */
  private @Nullable FlowRule convertedRule;

  /** The last change of the rule. An earlier entry of the match may just have deleted one. */
  private long changeNumber;

  /** Null until the first rate change. */
  private @Nullable ResizePacer pacer;

  private Coverage coverage = Coverage.UNRESERVED;

  /** The start of the wait for narrower rules, and of the coverage {@code MISSING}. */
  private long waitSequence;

  private long missingSequence;

  /**
   * Whether the switch refused to stop this rule. Only news of a narrower match repeats that, since
   * the switch may accept the narrow rule by now.
   */
  private boolean isStopRefused;

  /** Whether the deletion of {@code installedRule} is in flight. */
  private boolean isDeleting;

  /** Whether {@link ObsoleteRuleGuard} lists this entry. */
  private boolean isObsolete;

  IngressEntry(RuleTable table, FlowMatch match) {
    super(table);
    this.match = match;
    changeNumber = table.isAttached() ? table.getRevalidations().getLastChangeNumber() : 0;
  }

  FlowMatch getMatch() {
    return match;
  }

  Coverage getCoverage() {
    return coverage;
  }

  long getMissingSequence() {
    return missingSequence;
  }

  void putRecord(ReservationRecord record) {
    int index = findIndex(record.slot());
    ReservationRecord previous = index < 0 ? null : records.set(index, record);
    if (previous == null) {
      records.add(record);
    }
    if (previous == null || previous.revision() != record.revision()) {
      clearReports(record);
    }
    for (Leg leg :
        (previous != null && previous.findStandbyLeg() != null ? previous : record).legs()) {
      Leg current = record.findLeg(leg.role());
      if (current == null || !HopConfirmationTracker.awaitsConfirmation(current)) {
        getContext().hopConfirmations().removePath(record, leg.role());
      }
    }
    updateCoverage();
    if (table.isAttached() && (previous == null || previous.getCurrentPath() == null)) {
      waitSequence = table.getOverlapGuard().allocateSequence();
    }
  }

  boolean hasRecord(Predicate<ReservationRecord> condition) {
    return records.stream().anyMatch(condition);
  }

  /** Follows {@link #putRecord} of a record with a standby path. */
  void setPrimaryRules(ReturnGuard.PrimaryRules rules) {
    if (returnGuard == null) {
      returnGuard = new ReturnGuard(getContext(), rules);
    }
    returnGuard.setPrimaryRules(rules);
  }

  void removeRecord(ReservationRecord record) {
    records.removeIf(held -> held.slot() == record.slot());
    clearReports(record);
    record.legs().forEach(leg -> getContext().hopConfirmations().removePath(record, leg.role()));
    updateCoverage();
  }

  private void clearReports(ReservationRecord record) {
    reportedLegs.remove(computeLegKey(record, /* isStandby= */ false));
    reportedLegs.remove(computeLegKey(record, /* isStandby= */ true));
  }

  private static int computeLegKey(ReservationRecord record, boolean isStandby) {
    return isStandby ? ~record.slot() : record.slot();
  }

  private int findIndex(int slot) {
    int index = records.size() - 1;
    while (index >= 0 && records.get(index).slot() != slot) {
      index--;
    }
    return index;
  }

  @Override
  void reset() {
    super.reset();
    reportedLegs.clear();
    reportedPathRevision = 0;
    meteredRecord = null;
    if (returnGuard != null) {
      returnGuard.reset();
    }
    closeSwitchover();
    coverage = Coverage.UNRESERVED;
    isStopRefused = false;
    isDeleting = false;
    isObsolete = false;
    records.forEach(getContext().hopConfirmations()::cancelWait);
  }

  @Override
  boolean isClaimed() {
    return !records.isEmpty();
  }

  @Override
  boolean needsRule(FlowKey key, long cookie) {
    ReservationRecord record = IngressState.findUnreleased(records);
    return record != null
        && FlowRule.createCookie(record.createdRevision()) == cookie
        && key.priority()
            == (installedRule != null && PortBypass.isRaised(installedRule)
                ? installedRule.priority()
                : match.getPriority())
        && (installedRule == null
            || (IsolationRules.getExcludedFlags(installedRule.getKey())
                    & ~IsolationRules.getExcludedFlags(key))
                == 0);
  }

  @Override
  void remove() {
    table.removeIngressEntry(this);
  }

  @Override
  @Nullable FlowRule getInstalledRule() {
    return installedRule;
  }

  @Override
  void setInstalledRule(@Nullable FlowRule rule) {
    installedRule = rule;
    convertedRule = null;
  }

  private @Nullable FlowRule getConvertedRule() {
    if (convertedRule == null && installedRule != null) {
      FlowRule converted = table.getPipeline().convertRule(installedRule);
      convertedRule = converted.equals(installedRule) ? installedRule : converted;
    }
    return convertedRule;
  }

  /** A wider match cannot forward without this rule, so its priority counts too. */
  @Override
  EntryPriority getPriority() {
    return !match.isIpv4()
        ? getOwnPriority()
        : table
            .getOverlapGuard()
            .findWider(match)
            .map(IngressEntry::getOwnPriority)
            .reduce(getOwnPriority(), (first, second) -> first.precedes(second) ? first : second);
  }

  private EntryPriority getOwnPriority() {
    ReservationRecord record = IngressState.findUnreleased(records);
    if (record == null || record.getCurrentPath() == null) {
      return EntryPriority.NEW;
    }
    Leg primary = record.legs().getFirst();
    EntryPriority priority = EntryPriority.of(primary, primary.paths().getFirst());
    return priority == EntryPriority.CONFIRMED
        ? priority
        : EntryPriority.of(primary, primary.paths().getLast());
  }

  @Override
  boolean isUrgent() {
    return switchover != null && switchover.isInstalledPathDown();
  }

  @Override
  DesiredState update() {
    IngressState state = collectState();
    for (ReservationRecord record : records) {
      if (state.hops() == HopStatus.CONFIRMED && !record.isConfirmed()) {
        PathStage.HOPS_CONFIRMED.log(record.slot());
      }
      if (!record.isConfirmed() && !awaitsObsoleteRule(record)) {
        confirmLegs(state, record);
        confirmMeteredRevision(state, record);
        if (state.hops() == HopStatus.OVERDUE) {
          confirmEarlierPath(state, record);
        }
      }
    }
    updateSwitchover(state);
    if (state.overlaps().hasRefusedNarrower() || state.hops() == HopStatus.OVERDUE) {
      reportIfRuleMissing(state);
    }
    DesiredState desired =
        table
            .getIsolation()
            .convertState(
                this,
                IngressState.findUnreleased(records),
                table.getGates().dropIfGated(state.computeDesiredState()));
    return awaitsRevalidation(state, desired.meter()) || isPaced(state, desired.meter())
        ? new DesiredState(desired.rule(), null, desired.fallbackRule())
        : desired;
  }

  private void confirmLegs(IngressState state, ReservationRecord record) {
    InstallListener listener = getContext().installListener();
    for (Leg leg : record.legs()) {
      if (leg.confirmedRevision() != record.revision()
          && state.isReflected(record, leg)
          && reportedLegs.add(computeLegKey(record, leg.role().isStandby()))) {
        PathStage.WRITTEN.log(record.slot());
        table
            .getRevalidations()
            .runAfterChange(
                changeNumber,
                () -> {
                  PathStage.REVALIDATED.log(record.slot());
                  listener.onIngressConfirmed(record.slot(), leg.role(), record.revision());
                });
      }
    }
  }

  /**
   * A rule leads to a path only after its hops have confirmed, but the owner that wrote it may have
   * failed before it reported that. An unconfirmed path across a full table would be evicted.
   */
  private void confirmEarlierPath(IngressState state, ReservationRecord record) {
    PathVersion path = state.findInstalledPath(record);
    Leg leg = record.legs().getFirst();
    if (path != null
        && leg.isActive()
        && path.revision() > Math.max(leg.confirmedRevision(), reportedPathRevision)
        && !path.equals(leg.getCurrentPath())
        && leg.paths().contains(path)
        && state.installedRateKbps() != MeterTable.ABSENT
        && state.installedRateKbps() <= path.bookedMbps() * 1000) {
      reportedPathRevision = path.revision();
      reportRevision(record.slot(), leg.role(), path.revision());
    }
  }

  /**
   * If resizes come faster than the switch answers, it never reflects the newest one. Its paths are
   * then confirmed with the revision whose rate the meter has.
   */
  private void confirmMeteredRevision(IngressState state, ReservationRecord record) {
    ReservationRecord metered = meteredRecord;
    if (metered == null
        || metered.revision() == record.revision()
        || !hasSamePaths(metered, record)) {
      return;
    }
    for (Leg leg : record.legs()) {
      if (!leg.isPathConfirmed()
          && leg.confirmedRevision() < metered.revision()
          && state.isReflected(metered, leg)) {
        meteredRecord = null;
        reportRevision(record.slot(), leg.role(), metered.revision());
      }
    }
  }

  private static boolean hasSamePaths(ReservationRecord earlier, ReservationRecord record) {
    return earlier.createdRevision() == record.createdRevision()
        && earlier.phase() == ReservationRecord.Phase.ACTIVE
        && listPathRevisions(earlier).equals(listPathRevisions(record))
        && earlier.getFirstLink() == record.getFirstLink();
  }

  private static List<Long> listPathRevisions(ReservationRecord record) {
    return record.listCurrentPaths().stream().map(PathVersion::revision).toList();
  }

  private void reportRevision(int slot, LegRole role, long revision) {
    InstallListener listener = getContext().installListener();
    table
        .getRevalidations()
        .runAfterChange(changeNumber, () -> listener.onIngressConfirmed(slot, role, revision));
  }

  private void updateSwitchover(IngressState state) {
    ReservationRecord record = IngressState.findUnreleased(records);
    if (record == null || record.getCurrentPath() == null || record.findStandbyLeg() == null) {
      closeSwitchover();
      return;
    }
    if (switchover == null) {
      switchover = getContext().switchovers().new Registration(this);
    }
    switchover.update(record, state.findInstalledPath(record));
  }

  private void closeSwitchover() {
    if (switchover != null) {
      switchover.close();
      switchover = null;
    }
  }

  private boolean awaitsObsoleteRule(ReservationRecord record) {
    return record.getCurrentPath() != null
        && table.getOverlapGuard().getObsoleteRuleGuard().awaitsDeletion(this, record);
  }

  /** A rule without a record is older than every reservation. */
  boolean wasReleasedBefore(long revision) {
    return records.isEmpty() || records.stream().anyMatch(record -> record.revision() < revision);
  }

  /** Cached flows of that rule take the packets of this match until they are revalidated. */
  void onObsoleteRuleRemoved() {
    if (IngressState.findUnreleased(records) != null) {
      changeNumber = table.getRevalidations().getLastChangeNumber();
      table.enqueue(this);
    }
  }

  private IngressState collectState() {
    RuleContext context = getContext();
    ReservationRecord record = IngressState.findUnreleased(records);
    return new IngressState(
        table.getPipeline(),
        context.inventory().get(),
        records,
        installedRule,
        getConvertedRule(),
        getInstalledRateKbps(),
        installedRule == null || table.getMeters().isAllocatable(installedRule.meterId()),
        getSpareMeterId(),
        table.getMeters().getRate(getSpareMeterId()),
        record == null ? HopStatus.PENDING : awaitHops(record, record.legs().getFirst()),
        record == null || record.getStandbyPath() == null
            ? null
            : awaitHops(record, record.legs().getLast()),
        isReturnDelayed(record),
        context.recoverySequence().getAsLong(),
        context.switchovers().getLinkStates(),
        collectOverlaps());
  }

  private boolean isReturnDelayed(@Nullable ReservationRecord record) {
    if (record == null || record.getStandbyPath() == null) {
      returnGuard = null;
    }
    return record != null
        && returnGuard != null
        && returnGuard.awaitsHops(record, installedRule, this);
  }

  /**
   * Without the frame table, an Ethernet rule would alter the frames that it must drop. The move of
   * another rule changes no packet's match, so it needs no static rule.
   */
  private boolean awaitStaticRules(ReservationRecord record) {
    StaticRuleSet staticRules = table.getStaticRules();
    boolean isNew = record.confirmedRevision() == 0;
    if (isNew && table.getIsolation().isRestricted(record) && !staticRules.awaitPortRules(this)) {
      return false;
    }
    return match.isEthernet()
        ? staticRules.awaitSegmentRules(this)
        : !isNew || staticRules.awaitDropRule(this);
  }

  /** A new path also waits for the static rules of its ingress. */
  private HopStatus awaitHops(ReservationRecord record, Leg leg) {
    PathVersion path = leg.getCurrentPath();
    if (path == null
        || (HopConfirmationTracker.awaitsConfirmation(leg) && !awaitStaticRules(record))) {
      return HopStatus.PENDING;
    }
    boolean isPathInUse =
        installedRule != null && installedRule.outLabel() == RuleLayout.getFirstLabel(path);
    return getContext().hopConfirmations().awaitHops(record, leg, isPathInUse, this);
  }

  private Overlaps collectOverlaps() {
    OverlapGuard guard = table.getOverlapGuard();
    if (coverage == Coverage.UNRESERVED || !guard.hasSeveralPriorities()) {
      return Overlaps.NONE;
    }
    boolean hasRefusedNarrower = guard.hasRefusedNarrowerMatch(match);
    return new Overlaps(
        installedRule == null && guard.findWider(match).findAny().isPresent(),
        guard.hasMissingNarrowerMatch(match, waitSequence),
        hasRefusedNarrower,
        hasRefusedNarrower && !isStopRefused);
  }

  /** Returns whether {@code meter} must wait for the flow cache; if so, schedules it. */
  private boolean awaitsRevalidation(IngressState state, @Nullable MeterRate meter) {
    if (table.getRevalidations().isRevalidated(changeNumber)
        || !state.exceedsEarlierBooking(meter)) {
      return false;
    }
    table.getRevalidations().runAfterChange(changeNumber, this);
    return true;
  }

  /** Returns whether the change of the rate must wait; if so, schedules it. */
  private boolean isPaced(IngressState state, @Nullable MeterRate meter) {
    if (pacer == null || meter == null || (meter.isSpare() && !state.canDelaySpareMeter())) {
      return false;
    }
    long actualKbps = getInstalledRateKbps();
    if (actualKbps == meter.rateKbps()) {
      pacer.cancelChange();
      return false;
    }
    RuleContext context = getContext();
    long delayNanos =
        pacer.requestChange(
            context.scheduler().getMonotonicNanos(),
            actualKbps,
            context.meterBurst().computeKilobits(actualKbps),
            meter.rateKbps());
    if (delayNanos > 0) {
      context.scheduler().schedule(delayNanos, this);
    }
    return delayNanos > 0;
  }

  @Override
  boolean needsRevalidation(TableChange change) {
    return change.step() != Step.METER;
  }

  @Override
  void onSent(TableChange change) {
    super.onSent(change);
    if (change.command() instanceof ModifyMeter) {
      meteredRecord = IngressState.findUnreleased(records);
    }
    isDeleting = change.entryDelta() < 0 && getSupersededRule() == null;
  }

  @Override
  void onSucceeded(TableChange change) {
    isDeleting = false;
    if (change.command() instanceof ModifyMeter modify) {
      recordRefill(table.getMeters().getRate(modify.meterId()), modify.burstKilobits());
    } else if (change.command() instanceof AddMeter add) {
      if (getInstalledRateKbps() != MeterTable.ABSENT) {
        recordRefill(getInstalledRateKbps(), add.burstKilobits());
      }
    } else if (needsRevalidation(change)) {
      changeNumber = table.getRevalidations().recordChange();
    }
    super.onSucceeded(change);
    if (change.command() instanceof AddRule(FlowRule rule)
        && rule.priority() == match.getPriority()
        && IsolationRules.getExcludedFlags(rule.getKey()) == 0
        && !match.isEthernet()) {
      convertedRule = rule;
    }
    updateCoverage();
  }

  private void recordRefill(long previousRateKbps, long burstKilobits) {
    pacer = pacer == null ? new ResizePacer() : pacer;
    pacer.recordRefill(
        getContext().scheduler().getMonotonicNanos(), previousRateKbps, burstKilobits);
  }

  @Override
  void onRefused(TableChange change, boolean isFinal) {
    super.onRefused(change, isFinal);
    isDeleting = false;
    updateCoverage();
    if (!isFinal) {
      return;
    }
    reportIfRuleMissing(collectState());
    boolean isDropRule = change.command() instanceof AddRule add && add.rule().isDropRule();
    isStopRefused |= isDropRule && installedRule != null;
    if (isDropRule && installedRule == null && coverage != Coverage.UNRESERVED) {
      setCoverage(Coverage.REFUSED);
    }
  }

  void onNarrowerMatchChanged() {
    isStopRefused = false;
    table.enqueue(this);
  }

  /**
   * Reports each primary path of the active record that the switch does not forward to, unless it
   * forwards to the standby.
   */
  private void reportIfRuleMissing(IngressState state) {
    ReservationRecord record = IngressState.findUnreleased(records);
    if (record == null || record.getCurrentPath() == null) {
      return;
    }
    PathVersion standby = record.getStandbyPath();
    if (standby == null || !state.leadsTo(record, standby)) {
      for (PathVersion path : record.paths()) {
        if (!state.leadsTo(record, path)) {
          getContext().missingRuleListener().onRuleMissing(record.slot(), path.revision());
        }
      }
    }
  }

  /** Called after {@link #updateCoverage} of all entries of a listed switch. */
  void onListed() {
    changeNumber = table.getRevalidations().getLastChangeNumber();
    waitSequence = table.getOverlapGuard().allocateSequence();
  }

  private void updateObsolete() {
    boolean next =
        table.isAttached()
            && installedRule != null
            && !match.isMpls()
            && IngressState.findUnreleased(records) == null;
    if (next != isObsolete) {
      isObsolete = next;
      table.getOverlapGuard().getObsoleteRuleGuard().setObsolete(this, next);
    }
  }

  /** Only IPv4 matches can overlap those of other unreleased reservations. */
  void updateCoverage() {
    updateObsolete();
    Coverage next;
    if (!match.isIpv4() || !table.isAttached() || IngressState.findUnreleased(records) == null) {
      next = Coverage.UNRESERVED;
    } else if (installedRule != null
        && !IngressState.hasLegacyPriority(installedRule)
        && !isDeleting) {
      next = Coverage.INSTALLED;
    } else {
      next = coverage == Coverage.REFUSED ? coverage : Coverage.MISSING;
    }
    if (next != coverage) {
      setCoverage(next);
    }
  }

  private void setCoverage(Coverage next) {
    Coverage previous = coverage;
    coverage = next;
    if (next == Coverage.MISSING) {
      missingSequence = table.getOverlapGuard().allocateSequence();
    }
    table.getOverlapGuard().update(this, previous);
  }

  private RuleContext getContext() {
    return table.getContext();
  }
}
