package org.netquorum.southbound.feed;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LabelRule;
import org.netquorum.model.LegRole;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationTable;
import org.netquorum.southbound.confirmation.DecisionPosition;
import org.netquorum.southbound.confirmation.RuleId;
import org.netquorum.southbound.rules.EntryPriority;
import org.netquorum.southbound.rules.HopRule;
import org.netquorum.southbound.rules.Subscription;
import org.netquorum.southbound.session.OwnedSwitches;

/**
 * Passes the committed transit and egress rules of the owned switches to the switch thread, and
 * subscribes the ingress owner of each unconfirmed path to them. It decodes only the paths that
 * have changed and have an owned hop. State thread only.
 */
final class HopRuleFeed {
  private final ReplicatedLog log;
  private final ReservationTable reservations;
  private final OwnerTable owners;
  private final Executor toSwitchThread;
  private final OwnedSwitches switches;

  HopRuleFeed(
      ReplicatedLog log,
      ReservationTable reservations,
      OwnerTable owners,
      Executor toSwitchThread,
      OwnedSwitches switches) {
    this.log = log;
    this.reservations = reservations;
    this.owners = owners;
    this.toSwitchThread = toSwitchThread;
    this.switches = switches;
  }

  void putRule(HopRule hop, EntryPriority priority) {
    toSwitchThread.execute(() -> switches.getRules(hop.rule().switchIndex()).putHop(hop, priority));
  }

  void removeRule(RuleId id, long revision) {
    toSwitchThread.execute(() -> switches.getRules(id.switchIndex()).removeHop(id, revision));
  }

  /**
   * Sends what has changed at the switches of {@code selection}. A renewed path has the same
   * matches under a new revision, so the additions come first.
   */
  void sendChanges(
      @Nullable EncodedRecord before, @Nullable EncodedRecord after, SwitchSelection selection) {
    if (after != null) {
      for (int path = after.getFirstPath();
          path < after.getLength();
          path = after.getNextPath(path)) {
        if (hasSelectedRule(after, path, selection)) {
          sendPath(before, after, path, selection);
        }
      }
    }
    if (before != null) {
      for (int path = before.getFirstPath();
          path < before.getLength();
          path = before.getNextPath(path)) {
        if (!before.hasSegments(path)
            && hasSelectedRule(before, path, selection)
            && findSamePath(after, before, path) == EncodedRecord.NO_PATH) {
          long revision = before.getPathRevision(path);
          selection.forEachRuleId(
              reservations.getInventory(), before.decodePath(path), id -> removeRule(id, revision));
        }
      }
    }
  }

  private void sendPath(
      @Nullable EncodedRecord before, EncodedRecord after, int path, SwitchSelection selection) {
    EntryPriority priority = EntryPriority.of(after, path);
    int earlierPath = findSamePath(before, after, path);
    boolean isNew = earlierPath == EncodedRecord.NO_PATH;
    boolean wasConfirmed =
        before != null
            && !isNew
            && EntryPriority.of(before, earlierPath) == EntryPriority.CONFIRMED;
    if (!isNew && (wasConfirmed || priority != EntryPriority.CONFIRMED)) {
      return;
    }
    if (isNew && priority == EntryPriority.CONFIRMED && after.hasSegments(path)) {
      return; // A takeover loads the shared rules by switch, with this priority.
    }
    Inventory inventory = reservations.getInventory();
    PathVersion decoded = after.decodePath(path);
    if (isNew && !after.hasSegments(path)) {
      LabelRule.Deliver service =
          LabelRule.Deliver.of(after.decodeDemand(), after.getPathRole(path));
      for (LabelRule rule : decoded.listRules(inventory, reservations.getSharedRules(), service)) {
        if (selection.switches.get(rule.switchIndex())) {
          putRule(new HopRule(rule, after.getCreatedRevision()), priority);
        }
      }
    }
    Subscription subscription =
        new Subscription(
            owners.getOwner(after.getIngress(after.getPathRole(path))).controllerId(),
            new DecisionPosition(log.getAppliedTerm(), decoded.revision()),
            priority,
            after.getAwaitedRevision() != 0
                || after.getConfirmedRevision(LegRole.FORWARD_PRIMARY) == 0);
    selection.forEachRuleId(
        inventory,
        decoded,
        id -> toSwitchThread.execute(() -> switches.subscribe(id, subscription)));
  }

  /** A path that an earlier release truncated ends before its egress, and has no rules. */
  private boolean hasSelectedRule(EncodedRecord record, int path, SwitchSelection selection) {
    int hopCount = record.getHopCount(path);
    for (int hop = 0; hop < hopCount; hop++) {
      if (selection.incomingLinks.get(record.getLink(path, hop))) {
        int egress =
            record.getPathRole(path).isReverse() ? record.getSource() : record.getDestination();
        return reservations.getInventory().getTarget(record.getLink(path, hopCount - 1)) == egress;
      }
    }
    return false;
  }

  /** Returns {@code path} of {@code record} in {@code other}, where it may have another role. */
  private static int findSamePath(@Nullable EncodedRecord other, EncodedRecord record, int path) {
    if (other == null || other.getCreatedRevision() != record.getCreatedRevision()) {
      return EncodedRecord.NO_PATH;
    }
    int otherPath = other.findSamePath(record, path);
    return otherPath != EncodedRecord.NO_PATH
            && other.getHopCount(otherPath) == record.getHopCount(path)
        ? otherPath
        : EncodedRecord.NO_PATH;
  }
}
