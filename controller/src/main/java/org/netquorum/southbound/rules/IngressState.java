package org.netquorum.southbound.rules;

import static org.netquorum.southbound.rules.MeterTable.ABSENT;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Leg;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.southbound.confirmation.HopConfirmationTracker.HopStatus;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.rules.DesiredState.MeterRate;

/**
 * Everything that the ingress rule for one match depends on. The desired rule and the confirmations
 * are pure functions of it, which keep these invariants:
 *
 * <ul>
 *   <li>A rule starts to forward only to a current, committed path whose hops are confirmed. With a
 *       standby, {@link PathPair} chooses it.
 *   <li>A meter never exceeds the booking of the path that its rule leads to. A move that changes
 *       the rate therefore uses a second meter, so that one flow-mod changes both. Cached flows
 *       count too; see {@link #exceedsEarlierBooking}.
 *   <li>An unreleased record that cannot forward has a drop rule; see also {@link OverlapGuard}.
 * </ul>
 *
 * @param records released ones share the match with at most one other until they are retired
 * @param convertedRule {@code installedRule} in the form and at the priority of this release
 * @param installedRateKbps that of the installed rule's own meter, or {@code ABSENT}
 * @param isMeterAllocatable false if a restore has raised the first meter id above that meter's
 * @param spareRateKbps that of {@code spareMeterId}, or {@code ABSENT}
 * @param hops of the current primary path of the unreleased record
 * @param isReturnDelayed see {@link ReturnGuard}
 * @param recoverySequence paths with a lower revision are from before a break in the history
 * @param standbyHops of its current standby path, or null if it has none
 */
record IngressState(
    Pipeline pipeline,
    Inventory inventory,
    List<ReservationRecord> records,
    @Nullable FlowRule installedRule,
    @Nullable FlowRule convertedRule,
    long installedRateKbps,
    boolean isMeterAllocatable,
    int spareMeterId,
    long spareRateKbps,
    HopStatus hops,
    @Nullable HopStatus standbyHops,
    boolean isReturnDelayed,
    long recoverySequence,
    LinkStateTable linkStates,
    Overlaps overlaps) {
  private static final long MAX_RATE_KBPS = 0xffffffffL;

  /**
   * The overlapping matches of other reservations.
   *
   * @param mustStop whether a forwarding rule must be overwritten for a refused narrower match
   */
  record Overlaps(
      boolean hasWider, boolean hasMissingNarrower, boolean hasRefusedNarrower, boolean mustStop) {
    static final Overlaps NONE = new Overlaps(false, false, false, false);
  }

  static @Nullable ReservationRecord findUnreleased(List<ReservationRecord> records) {
    for (ReservationRecord record : records) {
      if (record.phase() != Phase.RELEASED) {
        return record;
      }
    }
    return null;
  }

  DesiredState computeDesiredState() {
    ReservationRecord record = findUnreleased(records);
    if (record == null) {
      return DesiredState.of(isInstalledRuleObsolete() ? null : installedRule);
    }
    FlowRule dropRule =
        Pipeline.createDropRule(RuleLayout.getIngressMatch(record), record.createdRevision());
    if (mustStop()) {
      return DesiredState.of(dropRule);
    }
    PathVersion primary = record.getCurrentPath();
    if (primary != null) {
      PathVersion installedPath = findInstalledPath(record);
      PathVersion standby = record.getStandbyPath();
      boolean isPrimaryReady = hops == HopStatus.CONFIRMED;
      if (standby != null) {
        boolean isStandbyReady = standbyHops == HopStatus.CONFIRMED;
        if (new PathPair(
                primary,
                isPrimaryReady,
                hops == HopStatus.OVERDUE && primary.revision() < recoverySequence,
                standby,
                isStandbyReady,
                isReturnDelayed)
            .selectsStandby(linkStates, installedPath)) {
          return computeActiveState(record, installedPath, standby, isStandbyReady, dropRule);
        }
      }
      return computeActiveState(record, installedPath, primary, isPrimaryReady, dropRule);
    }
    boolean keepsRule = isForwarding() && !isInstalledRuleObsolete();
    return DesiredState.of(keepsRule ? installedRule : selectWritable(dropRule));
  }

  private DesiredState computeActiveState(
      ReservationRecord record,
      @Nullable PathVersion installedPath,
      PathVersion path,
      boolean isReady,
      FlowRule dropRule) {
    long rateKbps = computeRateKbps(record);
    boolean isOnPath = path.equals(installedPath);
    long bookedKbps = installedPath == null ? Long.MAX_VALUE : installedPath.bookedMbps() * 1000;
    MeterRate meter;
    FlowRule nextRule = null;
    if (isOnPath && isReady && installedRateKbps == rateKbps && !isMeterAllocatable) {
      // The id belongs to other writers now.
      meter = new MeterRate(true, rateKbps);
      if (spareRateKbps == rateKbps) {
        nextRule = RuleLayout.getIngressRule(pipeline, inventory, record, path, spareMeterId);
      }
    } else if (isOnPath && installedRateKbps != ABSENT) {
      meter = new MeterRate(false, rateKbps);
    } else if (isReady
        && installedRule != null
        && record.findStandbyLeg() != null
        && installedRateKbps != ABSENT
        && installedRateKbps <= Math.min(bookedKbps, path.bookedMbps() * 1000)
        && installedPath != null
        && PathCondition.of(linkStates, installedPath).isFailed()) {
      // A switchover is one command, also during a resize: it keeps a meter that both paths book.
      meter = null;
      nextRule =
          RuleLayout.getIngressRule(pipeline, inventory, record, path, installedRule.meterId());
    } else if (installedPath != null
        && !isOnPath
        && hops == HopStatus.OVERDUE
        && (installedRateKbps < Math.min(rateKbps, bookedKbps) || installedRateKbps > bookedKbps)) {
      // Another writer has changed the meter of a rule that must stay on its earlier path.
      meter = new MeterRate(true, Math.min(rateKbps, bookedKbps));
      if (spareRateKbps == meter.rateKbps()) {
        nextRule =
            RuleLayout.getIngressRule(pipeline, inventory, record, installedPath, spareMeterId);
      }
    } else if (installedRule != null && installedRateKbps == rateKbps && rateKbps <= bookedKbps) {
      meter = new MeterRate(false, rateKbps);
      if (isReady) {
        nextRule =
            RuleLayout.getIngressRule(pipeline, inventory, record, path, installedRule.meterId());
      }
    } else {
      // Any rate within the booking is safe, and resizes could keep the newest one out of reach.
      meter = new MeterRate(true, rateKbps);
      if (isReady && spareRateKbps != ABSENT && spareRateKbps <= path.bookedMbps() * 1000) {
        nextRule = RuleLayout.getIngressRule(pipeline, inventory, record, path, spareMeterId);
      }
    }
    FlowRule fallbackRule = selectFallbackRule(dropRule);
    FlowRule writableRule = nextRule == null ? null : findWritableForm(nextRule);
    if (writableRule != null) {
      return new DesiredState(writableRule, meter, fallbackRule);
    }
    boolean keepsNoRule = installedRule == null && !needsDropRule(record, dropRule);
    return new DesiredState(keepsNoRule ? null : fallbackRule, meter, fallbackRule);
  }

  /**
   * Returns whether {@code meter} raises the installed meter above the booking of an earlier path,
   * which cached flows take with that meter until the last rule change is revalidated.
   */
  boolean exceedsEarlierBooking(@Nullable MeterRate meter) {
    ReservationRecord record = findUnreleased(records);
    return meter != null
        && record != null
        && !meter.isSpare()
        && meter.rateKbps() > installedRateKbps
        && record.listHeldPaths().stream()
            .anyMatch(path -> path.bookedMbps() * 1000 < meter.rateKbps());
  }

  /** Returns whether no spare meter exists yet, and the installed rule forwards meanwhile. */
  boolean canDelaySpareMeter() {
    ReservationRecord record = findUnreleased(records);
    PathVersion path = record == null ? null : findInstalledPath(record);
    return spareRateKbps == ABSENT
        && installedRateKbps != ABSENT
        && path != null
        && PathCondition.of(linkStates, path) != PathCondition.DOWN;
  }

  /** Returns the rule for an active record whose next forwarding rule cannot be written. */
  private @Nullable FlowRule selectFallbackRule(FlowRule dropRule) {
    return selectWritable(
        convertedRule == null || isInstalledRuleObsolete() ? dropRule : convertedRule);
  }

  /**
   * A prompt installation saves the drop rule, unless a wider match would take its packets. For an
   * interrupted record it also keeps the table entry until the hops are confirmed.
   */
  private boolean needsDropRule(ReservationRecord record, FlowRule dropRule) {
    return spareRateKbps != ABSENT
        && (overlaps.hasWider()
            || (hops == HopStatus.OVERDUE && !dropRule.match().isMpls())
            || (hops != HopStatus.CONFIRMED && record.legs().getFirst().confirmedRevision() != 0));
  }

  private @Nullable FlowRule selectWritable(FlowRule rule) {
    FlowRule writable = findWritableForm(rule);
    return writable == null ? installedRule : writable;
  }

  /** Returns null while {@code rule} could take packets from a narrower match. */
  private @Nullable FlowRule findWritableForm(FlowRule rule) {
    boolean hasSameCookie = installedRule != null && installedRule.cookie() == rule.cookie();
    boolean startsForwarding = !rule.isDropRule() && !(isForwarding() && hasSameCookie);
    if (hasLegacyPriority(installedRule)) {
      // A change in place needs no free entry, so it precedes the conversion.
      if (hasSameCookie && !rule.equals(convertedRule)) {
        return startsForwarding && overlaps.hasRefusedNarrower()
            ? null
            : rule.withKey(Pipeline.getLegacyKey(rule.getKey()));
      }
    } else if (installedRule != null && !startsForwarding) {
      return rule;
    }
    return overlaps.hasMissingNarrower() || (!rule.isDropRule() && overlaps.hasRefusedNarrower())
        ? null
        : rule;
  }

  /**
   * Returns whether the switch does with the match's packets what {@code record} states, and the
   * current path of {@code leg}, if it has one, can take them.
   */
  boolean isReflected(ReservationRecord record, Leg leg) {
    PathVersion path = record.getCurrentPath();
    if (path != null) {
      PathVersion standby = record.getStandbyPath();
      return (!leg.isActive()
              || (leg.role().isStandby() ? standbyHops : hops) == HopStatus.CONFIRMED)
          && installedRateKbps == computeRateKbps(record)
          && (leadsTo(record, path) || (standby != null && leadsTo(record, standby)))
          && !(isReturnDelayed && standby != null && !leadsTo(record, path))
          && !mustStop();
    }
    if (!isForwarding()) {
      return installedRule == null || findUnreleased(records) != null;
    }
    // An earlier reservation with this match may still forward the packets.
    ReservationRecord installedRecord = findInstalledRecord();
    return installedRecord != null && installedRecord.phase() == Phase.ACTIVE;
  }

  private boolean mustStop() {
    return overlaps.mustStop() && isForwarding() && !hasLegacyPriority(installedRule);
  }

  /** A record keeps its rule while it is active, and its drop rule until it is released. */
  private boolean isInstalledRuleObsolete() {
    if (!isForwarding()) {
      return findUnreleased(records) == null;
    }
    ReservationRecord installedRecord = findInstalledRecord();
    return installedRecord == null || installedRecord.phase() != Phase.ACTIVE;
  }

  private boolean isForwarding() {
    return installedRule != null && !installedRule.isDropRule();
  }

  /** Returns the record to one of whose booked paths the installed rule leads, or null. */
  private @Nullable ReservationRecord findInstalledRecord() {
    for (ReservationRecord record : records) {
      if (findInstalledPath(record) != null) {
        return record;
      }
    }
    return null;
  }

  /** Paths on the same segments have equal ingress rules, which lead to the newest of them. */
  @Nullable PathVersion findInstalledPath(ReservationRecord record) {
    PathVersion newest = null;
    for (Leg leg : record.legs()) {
      for (PathVersion path : leg.paths().reversed()) {
        if (leadsTo(record, path)) {
          if (path.equals(leg.getCurrentPath())) {
            return path;
          }
          newest = newest == null || path.revision() > newest.revision() ? path : newest;
          break;
        }
      }
    }
    return newest;
  }

  boolean leadsTo(ReservationRecord record, PathVersion path) {
    return convertedRule != null
        && convertedRule.outLabel() == RuleLayout.getFirstLabel(path)
        && convertedRule.equals(
            RuleLayout.getIngressRule(pipeline, inventory, record, path, convertedRule.meterId()));
  }

  /** Returns whether {@code rule} has the priority that release 0.1.0 gave to its match. */
  static boolean hasLegacyPriority(@Nullable FlowRule rule) {
    return rule != null && rule.priority() < rule.match().getPriority();
  }

  private static long computeRateKbps(ReservationRecord record) {
    return Math.min(record.bandwidthMbps() * 1000, MAX_RATE_KBPS);
  }
}
