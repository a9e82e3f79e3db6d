package org.netquorum.southbound.feed;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.LabelRule;
import org.netquorum.model.LegRole;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;
import org.netquorum.reservation.state.BlockReader;
import org.netquorum.reservation.state.Operation;
import org.netquorum.southbound.confirmation.DecisionPosition;
import org.netquorum.southbound.confirmation.HopExchange;
import org.netquorum.southbound.rules.EarlyRule;
import org.netquorum.southbound.rules.EntryPriority;
import org.netquorum.southbound.rules.HopRule;
import org.netquorum.southbound.rules.Subscription;
import org.netquorum.southbound.session.OwnedSwitches;

/**
 * Reads, on the state thread, the hop rules of the owned switches from appended blocks, so that
 * they are installed and confirmed while the commit is in flight.
 *
 * <p>An early rule stays until its sequence number, or an entry of a higher term, is applied.
 * Truncation does not end it, since a later leader may still commit its block. Neither does its log
 * index, since another term may commit an equal decision at a later index.
 */
public final class EarlyRuleFeed implements ReplicatedLog.Listener {
  /** Further rules are installed after their commit. */
  private static final int MAX_RULE_COUNT = 65_536;

  private final ReplicatedLog log;
  private final ReservationTable reservations;
  private final OwnerTable owners;
  private final SwitchSelection owned;
  private final Executor toSwitchThread;
  private final OwnedSwitches switches;
  private final HopExchange exchange;
  private final BlockReader reader = new BlockReader();
  private final ArrayDeque<EarlyRule> rules = new ArrayDeque<>();

  public EarlyRuleFeed(
      ReplicatedLog log,
      ReservationTable reservations,
      OwnerTable owners,
      SwitchSelection owned,
      Executor toSwitchThread,
      OwnedSwitches switches,
      HopExchange exchange) {
    this.log = log;
    this.reservations = reservations;
    this.owners = owners;
    this.owned = owned;
    this.toSwitchThread = toSwitchThread;
    this.switches = switches;
    this.exchange = exchange;
  }

  @Override
  public void onAppended(long index, long term, StateClass stateClass, ByteString entry) {
    if (stateClass != StateClass.RESERVATION
        || owned.switches.isEmpty()
        || !BlockReader.isBlock(entry)) {
      return;
    }
    reader.open(entry);
    while (reader.nextDecision()) {
      for (Operation operation = reader.nextOperation();
          operation != null;
          operation = reader.nextOperation()) {
        if ((operation == Operation.CREATE || operation == Operation.MOVE) && hasOwnedHop()) {
          addPaths(new DecisionPosition(term, reader.getSequence()), operation == Operation.CREATE);
        }
      }
    }
  }

  /** Runs after {@link RuleFeed} has passed on the rules of all applied entries. */
  @Override
  public void onProgress() {
    long sequence = reservations.getLastSequence();
    exchange.advancePosition(new DecisionPosition(log.getAppliedTerm(), sequence));
    while (!rules.isEmpty()
        && (rules.element().hop().rule().revision() <= sequence
            || rules.element().term() < log.getAppliedTerm())) {
      EarlyRule rule = rules.remove();
      toSwitchThread.execute(() -> switches.removeEarlyRule(rule));
    }
  }

  /** Returns false also if a path has a link that an uncommitted inventory change adds. */
  private boolean hasOwnedHop() {
    int linkCount = reservations.getInventory().getDirectedLinkCount();
    boolean hasOwnedHop = false;
    for (int hop = 0; hop < reader.getHopCount(); hop++) {
      if (reader.getLink(hop) >= linkCount) {
        return false;
      }
      hasOwnedHop |= owned.incomingLinks.get(reader.getLink(hop));
    }
    return hasOwnedHop;
  }

  private void addPaths(DecisionPosition decision, boolean isCreation) {
    exchange.advancePosition(decision);
    for (int index = 0; index < reader.getAllocationCount(); index++) {
      if (owned.switches.get(reader.getAllocatedSwitch(index))) {
        addRule(HopRule.ofShared(reader.decodeAllocatedRule(index)), decision.term());
      }
    }
    Inventory inventory = reservations.getInventory();
    for (int index = 0; index < reader.getPathCount(); index++) {
      PathVersion path = reader.decodePath(index);
      if (path.segments() == null) {
        addPerHopRules(decision, isCreation, path, reader.getPathRole(index));
      }
      Subscription subscription =
          new Subscription(
              owners.getOwner(inventory.getSource(path.links()[0])).controllerId(),
              decision,
              EntryPriority.NEW,
              /* isRequested= */ isCreation);
      owned.forEachRuleId(
          inventory,
          path,
          id -> toSwitchThread.execute(() -> switches.subscribe(id, subscription)));
    }
  }

  /** Skips the move of a record whose creation is not applied, since the rules need its demand. */
  private void addPerHopRules(
      DecisionPosition decision, boolean isCreation, PathVersion path, LegRole role) {
    EncodedRecord record = isCreation ? null : reservations.viewRecord(reader.getSlot());
    if (!isCreation && (record == null || record.getPhase() == ReservationRecord.Phase.RELEASED)) {
      return;
    }
    long createdRevision = record == null ? decision.sequence() : record.getCreatedRevision();
    Demand demand = record == null ? reader.decodeDemand() : record.decodeDemand();
    for (LabelRule rule :
        path.listRules(
            reservations.getInventory(),
            reservations.getSharedRules(),
            LabelRule.Deliver.of(demand, role))) {
      if (owned.switches.get(rule.switchIndex())) {
        addRule(new HopRule(rule, createdRevision), decision.term());
      }
    }
  }

  private void addRule(HopRule hop, long term) {
    if (rules.size() < MAX_RULE_COUNT) {
      EarlyRule rule = new EarlyRule(hop, term);
      rules.add(rule);
      toSwitchThread.execute(() -> switches.getRules(hop.rule().switchIndex()).putEarlyRule(rule));
    }
  }
}
