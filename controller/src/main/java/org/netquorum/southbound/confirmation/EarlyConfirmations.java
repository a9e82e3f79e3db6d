package org.netquorum.southbound.confirmation;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.southbound.rules.HopRule;
import org.netquorum.southbound.rules.RuleLayout;
import org.netquorum.southbound.wire.EarlyConfirmation;

/** Keeps the confirmations of early rules until their path is committed, and validates them. */
final class EarlyConfirmations {
  private static final int MAX_CONFIRMATION_COUNT = 1 << 18;

  private final Supplier<Inventory> inventory;
  private final OwnerTable owners;
  private Long2ObjectOpenHashMap<List<EarlyConfirmation>> recentByPath =
      new Long2ObjectOpenHashMap<>();
  private Long2ObjectOpenHashMap<List<EarlyConfirmation>> olderByPath =
      new Long2ObjectOpenHashMap<>();
  private int recentCount;
  private long appliedTerm;

  EarlyConfirmations(Supplier<Inventory> inventory, OwnerTable owners) {
    this.inventory = inventory;
    this.owners = owners;
  }

  /** {@code term} must be at least the term of every record that is validated afterwards. */
  void setAppliedTerm(long term) {
    appliedTerm = term;
  }

  void addConfirmation(EarlyConfirmation confirmation) {
    long key = computeKey(confirmation.getSlot(), confirmation.getPathRevision());
    if (recentCount < MAX_CONFIRMATION_COUNT) {
      recentCount++;
      (olderByPath.containsKey(key) ? olderByPath : recentByPath)
          .computeIfAbsent(key, _ -> new ArrayList<>())
          .add(confirmation);
    }
  }

  List<EarlyConfirmation> removeConfirmations(int slot, long pathRevision) {
    long key = computeKey(slot, pathRevision);
    List<EarlyConfirmation> removed = recentByPath.remove(key);
    removed = removed == null ? olderByPath.remove(key) : removed;
    return removed == null ? List.of() : removed;
  }

  /** Discards the confirmations that were added before the previous call. */
  void discardOlder() {
    olderByPath = recentByPath;
    recentByPath = new Long2ObjectOpenHashMap<>();
    recentCount = 0;
  }

  /**
   * Returns whether the confirmed rule is that of the committed {@code path}, and will stay on its
   * switch. The sender removes the rule of an entry that a higher term overtakes. An owner that
   * took over before the path was committed removes it as an orphan.
   */
  boolean isValid(EarlyConfirmation confirmation, ReservationRecord record, PathVersion path) {
    int hop = confirmation.getIndex();
    if (confirmation.getPathRevision() != path.revision()
        || hop >= path.links().length
        || confirmation.getLink() != path.links()[hop]
        || confirmation.getTerm() < appliedTerm) {
      return false;
    }
    Inventory current = inventory.get();
    HopRule rule = RuleLayout.getHopRule(current, record, path, hop);
    return confirmation.getEpoch() == owners.getOwner(current.getTarget(path.links()[hop])).epoch()
        && confirmation.getLabel() == rule.label()
        && confirmation.getOutPort() == rule.outPort()
        && confirmation.getOutLabel() == rule.outLabel()
        && confirmation.getCreatedRevision() == rule.createdRevision();
  }

  /** One decision may create paths in several slots. A collision only costs a query. */
  private static long computeKey(int slot, long pathRevision) {
    return (long) slot << Integer.SIZE ^ pathRevision;
  }
}
