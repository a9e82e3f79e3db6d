package org.netquorum.southbound;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.ControllerMessage.ModifyMeter;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;

/**
 * The ingress rule for one match, and its meter.
 *
 * <p>Released records may share the match with one unreleased record until they are retired. A move
 * that changes the rate uses a new meter, so that one flow-mod changes the path and the rate
 * together and neither path ever carries more than its booking.
 */
final class IngressEntry extends TableEntry {
  private static final long MAX_RATE_KBPS = 0xffffffffL;

  /** A record with this match, and its progress at this switch. */
  private static final class Claim {
    ReservationRecord record;
    long reportedRevision;

    Claim(ReservationRecord record) {
      this.record = record;
    }
  }

  private final RuleTable table;
  private final SwitchContext context;
  private final FlowMatch match;
  private final List<Claim> claims = new ArrayList<>(1);
  private @Nullable FlowRule installed;

  /** The meter that is being prepared for the next rule, or 0. */
  private int nextMeterId;

  IngressEntry(RuleTable table, FlowMatch match) {
    this.table = table;
    this.match = match;
    context = table.getContext();
  }

  void putRecord(ReservationRecord record) {
    for (Claim claim : claims) {
      if (claim.record.slot() == record.slot()) {
        claim.record = record;
        return;
      }
    }
    claims.add(new Claim(record));
  }

  void removeRecord(int slot) {
    claims.removeIf(claim -> claim.record.slot() == slot);
    context.ingressGate().cancel(slot, this);
  }

  boolean hasRecords() {
    return !claims.isEmpty();
  }

  void setInstalled(FlowRule rule) {
    installed = rule;
  }

  @Override
  boolean hasInstalledRule() {
    return installed != null;
  }

  @Override
  @Nullable FlowRule getInstalledRule() {
    return installed;
  }

  /** Forgets the state of the switch. */
  void reset() {
    stage = Stage.IDLE;
    installed = null;
    nextMeterId = 0;
    for (Claim claim : claims) {
      claim.reportedRevision = 0;
      context.ingressGate().cancel(claim.record.slot(), this);
    }
  }

  /** A condition for which this entry waited may now hold. */
  void wake() {
    table.enqueue(this);
  }

  @Override
  @Nullable Command getNextCommand() {
    Claim holder = findHolder();
    Claim active = null;
    boolean obsolete = installed != null && holder == null;
    for (Claim claim : claims) {
      if (claim.record.phase() == ReservationRecord.Phase.ACTIVE) {
        active = claim;
        continue;
      }
      context.ingressGate().cancel(claim.record.slot(), this);
      if (context.ingressGate().awaitVisibility(claim.record.revision(), this)) {
        if (claim.equals(holder)) {
          obsolete = true;
        } else if (installed == null || holder != null) {
          report(claim);
        }
      }
    }
    if (obsolete) {
      return new ControllerMessage.DeleteRule(match);
    }
    if (active != null) {
      return getNextCommand(active);
    }
    releaseNextMeter();
    if (claims.isEmpty()) {
      table.removeIngressEntry(match, this);
    }
    return null;
  }

  private @Nullable Command getNextCommand(Claim claim) {
    ReservationRecord record = claim.record;
    PathVersion path = record.paths().getLast();
    IngressGate gate = context.ingressGate();
    long rateKbps = Math.min(record.bandwidthMbps() * 1000, MAX_RATE_KBPS);
    int meterId = installed == null ? 0 : installed.meterId();
    if (isInstalled(record, path) && table.getMeters().getRate(meterId) != MeterTable.ABSENT) {
      releaseNextMeter();
      gate.cancel(record.slot(), this);
      if (!gate.awaitVisibility(record.revision(), this)) {
        return null;
      }
      Command meterChange = getMeterCommand(meterId, rateKbps);
      if (meterChange == null) {
        report(claim);
      }
      return meterChange;
    }
    if (installed != null && table.getMeters().getRate(meterId) == rateKbps) {
      releaseNextMeter();
    } else {
      // This meter carries no traffic yet, so it is written while the hops are being installed.
      nextMeterId = nextMeterId == 0 ? table.getMeters().allocate() : nextMeterId;
      meterId = nextMeterId;
    }
    boolean hopsConfirmed = gate.awaitHops(record, path, this);
    Command meterChange = getMeterCommand(meterId, rateKbps);
    if (meterChange != null || !hopsConfirmed || !gate.awaitVisibility(record.revision(), this)) {
      return meterChange;
    }
    return new AddRule(RuleLayout.getIngressRule(context.inventory().get(), record, path, meterId));
  }

  @Override
  void onSucceeded(Command command) {
    switch (command) {
      case AddMeter add -> table.getMeters().setRate(add.meterId(), add.rateKbps());
      case ModifyMeter modify -> table.getMeters().setRate(modify.meterId(), modify.rateKbps());
      case AddRule add -> {
        replaceInstalled(add.rule());
        nextMeterId = 0;
      }
      default -> replaceInstalled(null);
    }
  }

  private @Nullable Command getMeterCommand(int meterId, long rateKbps) {
    long actualKbps = table.getMeters().getRate(meterId);
    if (actualKbps == rateKbps) {
      return null;
    }
    return actualKbps == MeterTable.ABSENT
        ? new AddMeter(meterId, rateKbps)
        : new ModifyMeter(meterId, rateKbps);
  }

  /** Returns the record to one of whose booked paths the installed rule leads, or null. */
  private @Nullable Claim findHolder() {
    for (Claim claim : claims) {
      for (PathVersion path : claim.record.paths()) {
        if (isInstalled(claim.record, path)) {
          return claim;
        }
      }
    }
    return null;
  }

  private boolean isInstalled(ReservationRecord record, PathVersion path) {
    return installed != null
        && installed.equals(
            RuleLayout.getIngressRule(
                context.inventory().get(), record, path, installed.meterId()));
  }

  private void replaceInstalled(@Nullable FlowRule rule) {
    if (installed != null && (rule == null || rule.meterId() != installed.meterId())) {
      table.releaseMeter(installed.meterId());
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
    if (!record.isSettled() && claim.reportedRevision != record.revision()) {
      claim.reportedRevision = record.revision();
      context.installListener().onIngressConfirmed(record.slot(), record.revision());
    }
  }
}
