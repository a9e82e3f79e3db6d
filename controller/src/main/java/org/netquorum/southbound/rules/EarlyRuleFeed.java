package org.netquorum.southbound.rules;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;
import org.netquorum.reservation.state.BlockReader;
import org.netquorum.reservation.state.Operation;
import org.netquorum.southbound.session.OwnedSwitches;

/**
 * Reads, on the state thread, the hop rules of the owned switches from appended blocks, so that
 * they are installed while the commit is in flight.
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
  private final BlockReader reader = new BlockReader();
  private final ArrayDeque<EarlyRule> rules = new ArrayDeque<>();

  public EarlyRuleFeed(
      ReplicatedLog log,
      ReservationTable reservations,
      OwnerTable owners,
      SwitchSelection owned,
      Executor toSwitchThread,
      OwnedSwitches switches) {
    this.log = log;
    this.reservations = reservations;
    this.owners = owners;
    this.owned = owned;
    this.toSwitchThread = toSwitchThread;
    this.switches = switches;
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
        if (operation == Operation.CREATE && hasOwnedHop()) {
          addRules(term, reader.getSequence(), reader.decodeDemand());
        } else if (operation == Operation.MOVE && hasOwnedHop()) {
          addRulesOfMove(term);
        }
      }
    }
  }

  /** Runs after {@link RuleFeed} has passed on the rules of all applied entries. */
  @Override
  public void onProgress() {
    while (!rules.isEmpty()
        && (rules.element().rule().pathRevision() <= reservations.getLastSequence()
            || rules.element().term() < log.getAppliedTerm())) {
      EarlyRule rule = rules.remove();
      toSwitchThread.execute(() -> switches.removeEarlyRule(rule));
    }
  }

  /** Returns false also if the path has a link that an uncommitted inventory change adds. */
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

  /** Skips a record whose creation is not applied, since the rules need its demand. */
  private void addRulesOfMove(long term) {
    ReservationRecord record = reservations.getRecord(reader.getSlot());
    if (record != null && record.phase() != ReservationRecord.Phase.RELEASED) {
      addRules(term, record.createdRevision(), record.demand());
    }
  }

  private void addRules(long term, long createdRevision, Demand demand) {
    Inventory inventory = reservations.getInventory();
    PathVersion path = reader.decodePath();
    for (int hop = 0; hop < path.links().length && rules.size() < MAX_RULE_COUNT; hop++) {
      int link = path.links()[hop];
      if (owned.incomingLinks.get(link)) {
        EarlyRule rule =
            new EarlyRule(
                RuleLayout.getHopRule(
                    inventory, createdRevision, reader.getSlot(), demand, path, hop),
                link,
                term,
                owners.getOwner(inventory.getTarget(link)).epoch());
        rules.add(rule);
        toSwitchThread.execute(() -> switches.putEarlyRule(rule));
      }
    }
  }
}
