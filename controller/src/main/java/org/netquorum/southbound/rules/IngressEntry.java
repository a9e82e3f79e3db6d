package org.netquorum.southbound.rules;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.BlockedIngressListener.BlockedIngress;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.southbound.SwitchContext;
import org.netquorum.southbound.confirmation.IngressGate;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.ControllerMessage.ModifyMeter;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;

/**
 * The ingress rule for one match, and its meter.
 *
 * <p>Released records may share the match with one unreleased record until they are retired. A move
 * that changes the rate uses a new meter, so that one flow-mod changes the path and the rate
 * together and neither path ever carries more than its booking.
 *
 * <p>An unreleased record that cannot forward has a drop rule, so that no wider match takes its
 * packets. A meter is released only after the switch has confirmed the replacement of its rule,
 * since deleting a meter also deletes its rules.
 */
public class IngressEntry extends TableEntry {
  private static final long MAX_RATE_KBPS = 0xffffffffL;
  private static final long NO_SEQUENCE_LIMIT = Long.MAX_VALUE;

  /** A record with this match, and its progress at this switch. */
  private static final class Claim {
    ReservationRecord record;
    long reportedRevision;

    /** The last path whose hops were confirmed. A listed ingress rule does not prove that. */
    long confirmedPathRevision;

    boolean isReportedBlocked;
    List<Integer> reportedLostHops = List.of();

    Claim(ReservationRecord record) {
      this.record = record;
    }
  }

  private final RuleTable table;
  private final SwitchContext context;
  private final FlowMatch match;
  private final List<Claim> claims = new ArrayList<>(1);

  /** The rule that handles the packets of the match. */
  private @Nullable FlowRule installed;

  /** Whether the switch holds a rule of release 0.1.0 below {@code installed}. */
  private boolean shadowsLegacyRule;

  /** Whether the meter of {@code installed} belongs to another entry. */
  private boolean isMeterShared;

  private boolean lastCommandRefused;

  /** Whether the switch has no rule for the match, and has refused its drop rule. */
  private boolean isDropRuleRefused;

  /** Whether the switch refused to stop this rule, and has refused no narrower match since. */
  private boolean isOverwriteRefused;

  /** See {@link IngressOrder#awaitNarrowerRules}. */
  private long sequenceLimit = NO_SEQUENCE_LIMIT;

  /** Starts at the creation, since an earlier entry of the match may just have deleted a rule. */
  private long ruleChangeNanos;

  /** Null until the first rate change. */
  private @Nullable ResizePacer pacer;

  /** The meter that is being prepared for the next rule, or 0. */
  private int nextMeterId;

  IngressEntry(RuleTable table, FlowMatch match) {
    this.table = table;
    this.match = match;
    context = table.getContext();
    ruleChangeNanos = context.scheduler().getNanos();
  }

  FlowMatch getMatch() {
    return match;
  }

  void putRecord(ReservationRecord record) {
    for (Claim claim : claims) {
      if (claim.record.slot() == record.slot()) {
        setBlocked(claim, false);
        claim.record = record;
        updateOrder();
        return;
      }
    }
    claims.add(new Claim(record));
    sequenceLimit = NO_SEQUENCE_LIMIT;
    updateOrder();
  }

  void removeRecord(int slot) {
    for (Claim claim : claims) {
      if (claim.record.slot() == slot) {
        setBlocked(claim, false);
      }
    }
    claims.removeIf(claim -> claim.record.slot() == slot);
    context.ingressGate().cancel(slot, this);
    updateOrder();
  }

  boolean hasRecords() {
    return !claims.isEmpty();
  }

  /** A switch whose conversion was interrupted lists the match at both priorities. */
  void addListedRule(FlowRule rule) {
    shadowsLegacyRule = installed != null;
    if (installed == null || hasLegacyPriority()) {
      installed = rule;
    }
    updateOrder();
  }

  void markMeterShared() {
    isMeterShared = true;
  }

  @Override
  int getMeterId() {
    return installed == null ? 0 : installed.meterId();
  }

  @Override
  boolean hasInstalledRule() {
    return installed != null;
  }

  @Override
  @Nullable FlowRule getInstalledRule() {
    return installed;
  }

  /** Returns false if the installed rule belongs to a record that never asked for the rate. */
  boolean mayHaveRate(long rateKbps) {
    Claim holder = findHolder();
    return holder == null
        || holder.record.bandwidthMbps() == rateKbps / 1000
        || holder.record.paths().stream().anyMatch(path -> path.bookedMbps() == rateKbps / 1000);
  }

  /** Returns whether the installed rule leads to a booked path. */
  boolean hasHolder() {
    return findHolder() != null;
  }

  int countInstalledRules() {
    return (installed == null ? 0 : 1) + (shadowsLegacyRule ? 1 : 0);
  }

  boolean holdsPriorityOf(FlowRule rule) {
    return rule.priority() != match.getPriority()
        ? hasLegacyPriority() || shadowsLegacyRule
        : installed != null && !hasLegacyPriority();
  }

  @Override
  boolean needsCookie(long createdRevision) {
    return claims.stream()
        .anyMatch(claim ->
            claim.record.phase() != ReservationRecord.Phase.RELEASED
                && Pipeline.createDropRule(match, claim.record.createdRevision())
                    .hasCookieOf(createdRevision));
  }

  @Override
  boolean isUrgent() {
    Claim unreleased = findUnreleasedClaim();
    return unreleased != null
        && (hasConfirmedPath(unreleased.record)
            || (isPromoted && isInterrupted())
            || table.getIngressOrder().hasUrgentWaiter(this)
            || table.getRefusedMatches().blocksWiderMatch(this));
  }

  @Override
  boolean isInterrupted() {
    Claim unreleased = findUnreleasedClaim();
    return unreleased != null && hasLostConfirmation(unreleased.record);
  }

  private static boolean hasConfirmedPath(ReservationRecord record) {
    return record.phase() == ReservationRecord.Phase.ACTIVE
        && record.paths().getFirst().revision() <= record.confirmedRevision();
  }

  void suspendHopWaits() {
    for (Claim claim : claims) {
      context.ingressGate().suspendWait(claim.record.slot());
      setBlocked(claim, false);
    }
  }

  /** Forgets the state of the switch. */
  void reset() {
    stage = Stage.IDLE;
    isPromoted = false;
    installed = null;
    isMeterShared = false;
    shadowsLegacyRule = false;
    lastCommandRefused = false;
    isDropRuleRefused = false;
    sequenceLimit = NO_SEQUENCE_LIMIT;
    nextMeterId = 0;
    updateOrder();
    for (Claim claim : claims) {
      claim.reportedRevision = 0;
      setBlocked(claim, false);
      context.ingressGate().cancel(claim.record.slot(), this);
    }
  }

  /** A condition for which this entry waited may now hold. */
  public void resumeUpdate() {
    table.enqueue(this);
  }

  @Override
  @Nullable Command getNextCommand() {
    if (shadowsLegacyRule) {
      return new DeleteRule(new FlowKey(0, match.getLegacyPriority(), match));
    }
    Claim unreleased = findUnreleasedClaim();
    boolean obsolete = settleInactiveClaims(unreleased != null);
    if (unreleased != null && forwardsRefusedMatch() && !isOverwriteRefused) {
      return new AddRule(Pipeline.createDropRule(match, unreleased.record.createdRevision()));
    }
    Command command = null;
    if (unreleased != null && unreleased.record.phase() == ReservationRecord.Phase.ACTIVE) {
      command = getForwardingCommand(unreleased);
    } else {
      releaseNextMeter();
    }
    if (!(command instanceof AddRule) || lastCommandRefused) {
      if (unreleased != null && (obsolete || needsDropRule(unreleased.record, command))) {
        command =
            getAddCommand(Pipeline.createDropRule(match, unreleased.record.createdRevision()));
      } else if (obsolete) {
        command =
            new DeleteRule(
                new FlowKey(
                    0,
                    hasLegacyPriority() ? match.getLegacyPriority() : match.getPriority(),
                    match));
      } else if (unreleased != null
          && installed != null
          && !installed.equals(table.getPipeline().convertRule(installed))) {
        // A new priority needs a free entry, so other changes must not wait for it. The meter is
        // converted first, since only an unconverted rule shows that one without a burst is ours.
        if (command == null
            || (!hasLegacyPriority()
                && (lastCommandRefused || !table.getMeters().hasOtherBurst(getMeterId())))) {
          command = getAddCommand(table.getPipeline().convertRule(installed));
        }
      } else if (claims.isEmpty()) {
        table.removeIngressEntry(match, this);
      }
    }
    return command;
  }

  /**
   * Only a new refusal repeats an overwrite, since the switch may accept the narrow rule by now.
   */
  void onNarrowerMatchRefused() {
    isOverwriteRefused = false;
    resumeUpdate();
  }

  private boolean forwardsRefusedMatch() {
    return installed != null
        && !match.isMpls()
        && !hasDropRule()
        && !hasLegacyPriority()
        && !table.getRefusedMatches().awaitRefusedMatches(this);
  }

  /** Returns null while {@code rule} could take packets from a narrower match. */
  private @Nullable AddRule getAddCommand(FlowRule rule) {
    if (installed != null
        && hasLegacyPriority()
        && installed.createdRevision() == rule.createdRevision()
        && !table.getPipeline().convertRule(installed).equals(rule)) {
      return hasDropRule() && !awaitRefusedMatches()
          ? null
          : new AddRule(rule.withPriority(match.getLegacyPriority()));
    }
    boolean takesNoNewPackets =
        installed != null
            && !hasLegacyPriority()
            && (rule.isDropRule()
                || (!installed.isDropRule()
                    && installed.createdRevision() == rule.createdRevision()));
    if (takesNoNewPackets || match.isMpls()) {
      return new AddRule(rule);
    }
    IngressOrder order = table.getIngressOrder();
    sequenceLimit = Math.min(sequenceLimit, order.getNextSequence());
    return order.awaitNarrowerRules(this, sequenceLimit, hasDropRule())
            && (rule.isDropRule() || awaitRefusedMatches())
        ? new AddRule(rule)
        : null;
  }

  /** Returns whether this entry may forward; if not, reports its rule as missing. */
  private boolean awaitRefusedMatches() {
    boolean mayForward = table.getRefusedMatches().awaitRefusedMatches(this);
    if (!mayForward) {
      reportIfRuleMissing();
    }
    return mayForward;
  }

  private void reportIfRuleMissing() {
    Claim claim = findUnreleasedClaim();
    PathVersion path = claim == null ? null : claim.record.getCurrentPath();
    if (claim != null && path != null && !isInstalled(claim.record, path)) {
      context.missingRuleListener().onRuleMissing(claim.record.slot(), path.revision());
    }
  }

  /**
   * Confirms the {@code DOWN} and released records whose traffic has stopped. Returns whether the
   * installed rule is obsolete, and must be deleted or overwritten.
   */
  private boolean settleInactiveClaims(boolean keepsDropRule) {
    Claim holder = findHolder();
    boolean drops = hasDropRule();
    boolean unclaimed = drops ? !keepsDropRule : installed != null && holder == null;
    boolean obsolete = unclaimed;
    // An earlier reservation with this match may still forward its packets.
    boolean isStopped =
        !unclaimed && (holder == null || holder.record.phase() == ReservationRecord.Phase.ACTIVE);
    for (Claim claim : claims) {
      if (claim.record.phase() == ReservationRecord.Phase.ACTIVE) {
        continue;
      }
      context.ingressGate().cancel(claim.record.slot(), this);
      if (!context.ingressGate().awaitVisibility(claim.record.modifiedIndex(), this)) {
        obsolete &= !drops; // A read may still return the record as unreleased.
      } else if (claim.equals(holder)) {
        obsolete = true;
      } else if (isStopped) {
        report(claim);
      }
    }
    return obsolete;
  }

  /** {@code forwardingCommand} is the next step toward the record's forwarding rule, if any. */
  private boolean needsDropRule(ReservationRecord record, @Nullable Command forwardingCommand) {
    if (record.phase() == ReservationRecord.Phase.DOWN) {
      return installed == null
          || (installed.isDropRule() && !installed.hasCookieOf(record.createdRevision()));
    }
    if (installed == null && forwardingCommand == null && isPromoted && isInterrupted()) {
      return true; // Occupies the table entry until the hops are confirmed.
    }
    // A prompt installation below which no other reservation lies saves the command.
    return installed == null
        && !match.isMpls()
        && (lastCommandRefused
            || (forwardingCommand == null
                && (table.getIngressOrder().mayHaveWiderMatch(this)
                    || context.ingressGate().isOverdue(record.slot()))));
  }

  private @Nullable Command getForwardingCommand(Claim claim) {
    ReservationRecord record = claim.record;
    PathVersion path = record.paths().getLast();
    IngressGate gate = context.ingressGate();
    long rateKbps = Math.min(record.bandwidthMbps() * 1000, MAX_RATE_KBPS);
    int meterId = getMeterId();
    MeterTable meters = table.getMeters();
    long actualKbps =
        isMeterShared || meters.isReleased(meterId) ? MeterTable.ABSENT : meters.getRate(meterId);
    if (isInstalled(record, path) && actualKbps != MeterTable.ABSENT) {
      releaseNextMeter();
      boolean hopsConfirmed =
          claim.confirmedPathRevision == path.revision() || awaitHops(claim, path);
      setBlocked(
          claim, record.paths().size() > 1 && !hopsConfirmed && gate.isOverdue(record.slot()));
      if (hopsConfirmed) {
        gate.cancel(record.slot(), this);
      } else {
        gate.queryHopsEarly(record.slot());
      }
      if (!gate.awaitVisibility(record.modifiedIndex(), this)
          || !awaitPacer(actualKbps, rateKbps)) {
        return null;
      }
      Command meterChange = getMeterCommand(meterId, rateKbps);
      if (meterChange == null && hopsConfirmed) {
        report(claim);
      }
      return meterChange;
    }
    boolean hopsConfirmed = awaitHops(claim, path);
    PathVersion earlierPath = findInstalledPath(record);
    long bookedKbps = earlierPath == null ? Long.MAX_VALUE : earlierPath.bookedMbps() * 1000;
    long earlierRateKbps = Math.min(rateKbps, bookedKbps);
    if (earlierPath != null
        && earlierPath.revision() != path.revision()
        && !hopsConfirmed
        && gate.isOverdue(record.slot())
        && (actualKbps < earlierRateKbps || actualKbps > bookedKbps)) {
      setBlocked(claim, true);
      return getMeterRepairCommand(record, earlierPath, earlierRateKbps);
    }
    if (actualKbps == rateKbps && rateKbps <= bookedKbps) {
      releaseNextMeter();
    } else {
      // This meter carries no traffic yet, so it is written while the hops are being installed.
      meterId = reserveNextMeter();
    }
    Command meterChange = getMeterCommand(meterId, rateKbps);
    // Any rate within the booking is safe, and resizes could keep the newest one out of reach.
    long preparedKbps = table.getMeters().getRate(meterId);
    boolean isMeterUsable =
        meterChange == null
            || (meterId == nextMeterId
                && preparedKbps != MeterTable.ABSENT
                && preparedKbps <= path.bookedMbps() * 1000);
    setBlocked(
        claim,
        record.paths().size() > 1
            && ((!hopsConfirmed && gate.isOverdue(record.slot()))
                || (!isMeterUsable && lastCommandRefused)));
    if (!isMeterUsable || !hopsConfirmed || !gate.awaitVisibility(record.modifiedIndex(), this)) {
      return meterChange;
    }
    return getAddCommand(
        RuleLayout.getIngressRule(
            table.getPipeline(), context.inventory().get(), record, path, meterId));
  }

  /** Returns the next step of giving a new meter to the rule that leads to {@code earlierPath}. */
  private @Nullable Command getMeterRepairCommand(
      ReservationRecord record, PathVersion earlierPath, long rateKbps) {
    int meterId = reserveNextMeter();
    Command meterChange = getMeterCommand(meterId, rateKbps);
    if (meterChange != null
        || !context.ingressGate().awaitVisibility(record.modifiedIndex(), this)) {
      return meterChange;
    }
    return getAddCommand(
        RuleLayout.getIngressRule(
            table.getPipeline(), context.inventory().get(), record, earlierPath, meterId));
  }

  private int reserveNextMeter() {
    if (nextMeterId == 0 || table.getMeters().isReleased(nextMeterId)) {
      nextMeterId = table.getMeters().allocate();
    }
    return nextMeterId;
  }

  /**
   * Reports a change of whether the current path of {@code claim} cannot be installed, or of
   * whether the path that is installed instead has lost a rule.
   */
  private void setBlocked(Claim claim, boolean isBlocked) {
    ReservationRecord record = claim.record;
    PathVersion installedPath = isBlocked ? findInstalledPath(record) : null;
    List<Integer> lostHops =
        installedPath == null
            ? List.of()
            : context.ingressGate().trackLostHops(record.slot(), installedPath, this);
    if (isBlocked != claim.isReportedBlocked || !lostHops.equals(claim.reportedLostHops)) {
      claim.isReportedBlocked = isBlocked;
      claim.reportedLostHops = lostHops;
      long installedRevision = installedPath == null ? 0 : installedPath.revision();
      boolean areHopsConfirmed =
          lostHops.isEmpty()
              && (installedRevision <= record.confirmedRevision()
                  || installedRevision == claim.confirmedPathRevision);
      BlockedIngress blocked =
          isBlocked
              ? new BlockedIngress(record, installedRevision, areHopsConfirmed, lostHops)
              : null;
      context.ingressReporter().reportBlocked(record.slot(), blocked);
    }
  }

  /** Returns the record's path to which the installed rule leads, or null. */
  private @Nullable PathVersion findInstalledPath(ReservationRecord record) {
    for (PathVersion path : record.paths()) {
      if (isInstalled(record, path)) {
        return path;
      }
    }
    return null;
  }

  private boolean awaitHops(Claim claim, PathVersion path) {
    boolean isConfirmed = context.ingressGate().awaitHops(claim.record, path, this);
    if (isConfirmed) {
      claim.confirmedPathRevision = path.revision();
    }
    return isConfirmed;
  }

  /** Returns whether the rate may change now; if not, wakes this entry when it may. */
  private boolean awaitPacer(long actualKbps, long rateKbps) {
    if (pacer == null) {
      return true;
    }
    if (actualKbps == rateKbps) {
      pacer.cancelChange();
      return true;
    }
    long delayNanos =
        pacer.requestChange(
            context.scheduler().getNanos(),
            actualKbps,
            context.meterBurst().computeKilobits(actualKbps),
            rateKbps);
    if (delayNanos > 0) {
      context.scheduler().schedule(delayNanos, this::resumeUpdate);
    }
    return delayNanos == 0;
  }

  @Override
  void onSucceeded(Command command) {
    lastCommandRefused = false;
    if (!(command instanceof AddMeter || command instanceof ModifyMeter)) {
      ruleChangeNanos = context.scheduler().getNanos();
    }
    switch (command) {
      case AddMeter add -> table.getMeters().setRate(add.meterId(), add.rateKbps());
      case ModifyMeter modify -> {
        pacer = pacer == null ? new ResizePacer() : pacer;
        pacer.recordRefill(
            context.scheduler().getNanos(),
            table.getMeters().getRate(modify.meterId()),
            modify.burstKilobits());
        table.getMeters().setRate(modify.meterId(), modify.rateKbps());
      }
      case AddRule add -> {
        isDropRuleRefused = false;
        sequenceLimit = NO_SEQUENCE_LIMIT;
        shadowsLegacyRule = hasLegacyPriority() && add.rule().priority() == match.getPriority();
        replaceInstalled(add.rule());
        nextMeterId = add.rule().meterId() == nextMeterId ? 0 : nextMeterId;
      }
      case DeleteRule _ when shadowsLegacyRule -> shadowsLegacyRule = false;
      default -> replaceInstalled(null);
    }
    updateOrder();
  }

  @Override
  boolean onRefused() {
    reportIfRuleMissing();
    boolean triesDropRule = !lastCommandRefused && isUncovered();
    isDropRuleRefused = lastCommandRefused && installed == null;
    isOverwriteRefused = forwardsRefusedMatch();
    table.getRefusedMatches().onRefusedAgain(this);
    lastCommandRefused = true;
    updateOrder();
    return triesDropRule;
  }

  private @Nullable Command getMeterCommand(int meterId, long rateKbps) {
    if (table.getMeters().isConfigured(meterId, rateKbps)) {
      return null;
    }
    long burstKilobits = context.meterBurst().computeKilobits(rateKbps);
    return table.getMeters().getRate(meterId) == MeterTable.ABSENT
        ? new AddMeter(meterId, rateKbps, burstKilobits)
        : new ModifyMeter(meterId, rateKbps, burstKilobits);
  }

  private boolean hasDropRule() {
    return installed != null && installed.isDropRule();
  }

  private boolean hasLegacyPriority() {
    return installed != null && installed.priority() != match.getPriority();
  }

  /** See {@link IngressOrder}. No other match overlaps a binding label. */
  private boolean isUncovered() {
    return !match.isMpls()
        && (installed == null || hasLegacyPriority() || stage == Stage.DELETING)
        && findUnreleasedClaim() != null;
  }

  private void updateOrder() {
    if (!match.isMpls()) {
      boolean isUncovered = isUncovered();
      table.getRefusedMatches().setCovered(this, !isUncovered && findUnreleasedClaim() != null);
      table.getRefusedMatches().setRefused(this, isUncovered && isDropRuleRefused);
      table.getIngressOrder().setUncovered(this, isUncovered && !isDropRuleRefused);
    }
  }

  private @Nullable Claim findUnreleasedClaim() {
    for (Claim claim : claims) {
      if (claim.record.phase() != ReservationRecord.Phase.RELEASED) {
        return claim;
      }
    }
    return null;
  }

  /** Returns the record to one of whose booked paths the installed rule leads, or null. */
  private @Nullable Claim findHolder() {
    for (Claim claim : claims) {
      if (findInstalledPath(claim.record) != null) {
        return claim;
      }
    }
    return null;
  }

  private boolean isInstalled(ReservationRecord record, PathVersion path) {
    return installed != null
        && table
            .getPipeline()
            .convertRule(installed)
            .equals(
                RuleLayout.getIngressRule(
                    table.getPipeline(),
                    context.inventory().get(),
                    record,
                    path,
                    installed.meterId()));
  }

  private void replaceInstalled(@Nullable FlowRule rule) {
    if (installed != null && (rule == null || rule.meterId() != installed.meterId())) {
      if (!isMeterShared) {
        table.releaseMeter(installed.meterId());
      }
      isMeterShared = false;
    }
    installed = rule;
  }

  private void releaseNextMeter() {
    if (nextMeterId != 0) {
      table.releaseMeter(nextMeterId);
      nextMeterId = 0;
    }
  }

  private void report(Claim claim) {
    ReservationRecord record = claim.record;
    if (!record.isConfirmed() && claim.reportedRevision != record.revision()) {
      claim.reportedRevision = record.revision();
      context
          .ingressReporter()
          .reportRevision(
              record.slot(), record.revision(), Math.max(ruleChangeNanos, table.getAttachNanos()));
    }
  }
}
