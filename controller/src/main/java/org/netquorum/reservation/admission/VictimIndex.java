package org.netquorum.reservation.admission;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.reservation.state.ReplicaState;

/**
 * The {@link LinkVictims} of the links that preemptions have needed lately. A link's records are
 * read once, and then updated with each change, so a further selection costs no more on a fuller
 * link (journal/mass-preemption.md). An empty index costs the state nothing.
 */
final class VictimIndex {
  /** The limit is this, or two entries per record. An entry takes about 40 bytes. */
  private static final int MIN_ENTRY_LIMIT = 1 << 18;

  /** The memory of a link without records, in entries. */
  private static final int ENTRIES_PER_LINK = 32;

  private final ReplicaState state;
  private final IntPredicate isResponsive;

  /** The least recently used link comes first. */
  private final Int2ObjectLinkedOpenHashMap<LinkVictims> victimsByLink =
      new Int2ObjectLinkedOpenHashMap<>();

  private Inventory inventory = Inventory.EMPTY;

  VictimIndex(ReplicaState state, IntPredicate isResponsive) {
    this.state = state;
    this.isResponsive = isResponsive;
  }

  /** Makes {@link #getVictims} valid for {@code directedLinks}, until the next call. */
  void loadLinks(int[] directedLinks) {
    if (!inventory.sharesGraph(state.getInventory())) {
      clear();
      inventory = state.getInventory();
    }
    boolean hasGrown = false;
    for (int link : directedLinks) {
      LinkVictims victims = victimsByLink.getAndMoveToLast(link);
      if (victims == null || victims.isOutdated()) {
        victimsByLink.put(link, readVictims(link));
        hasGrown = true;
      }
    }
    if (hasGrown) {
      state.setRecordListener(this::replaceRecord);
      removeOldestLinks(directedLinks);
    }
  }

  private LinkVictims readVictims(int link) {
    var victims = new LinkVictims(link, inventory, isResponsive, this::isOverbooked);
    state
        .getIndex()
        .forEachOnLink(
            link, slot -> victims.addRecord(Objects.requireNonNull(state.viewRecord(slot)), 1));
    return victims;
  }

  /** See {@link LinkVictims#hasRefusedMove}. */
  boolean hasRefusedMove(EncodedRecord record) {
    return LinkVictims.hasRefusedMove(record, state.getInventory(), this::isOverbooked);
  }

  /** See {@link LinkVictims#reservesLink}. */
  boolean reservesLink(EncodedRecord record, int link) {
    return LinkVictims.reservesLink(record, link, state.getInventory(), this::isOverbooked);
  }

  private boolean isOverbooked(int switchIndex) {
    return state.getBookings().isOverbooked(switchIndex);
  }

  private void removeOldestLinks(int[] retainedLinks) {
    long excessCount =
        victimsByLink.keySet().intStream().mapToLong(this::countEntries).sum()
            - Math.max(MIN_ENTRY_LIMIT, 2L * state.getSlotLimit());
    while (excessCount > 0 && !Ints.contains(retainedLinks, victimsByLink.firstIntKey())) {
      excessCount -= countEntries(victimsByLink.firstIntKey());
      victimsByLink.removeFirst();
    }
  }

  private int countEntries(int link) {
    return ENTRIES_PER_LINK + state.getIndex().countOnLink(link);
  }

  LinkVictims getVictims(int link) {
    return Objects.requireNonNull(victimsByLink.get(link));
  }

  void clear() {
    victimsByLink.clear();
    state.setRecordListener(null);
  }

  /** Updates the loaded links. Null stands for no record. */
  void replaceRecord(@Nullable EncodedRecord before, @Nullable EncodedRecord after) {
    if (!inventory.sharesGraph(state.getInventory())) {
      clear();
      return;
    }
    if (before != null) {
      addRecord(before, -1);
    }
    if (after != null) {
      addRecord(after, 1);
    }
  }

  private void addRecord(EncodedRecord record, int sign) {
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      for (int hop = 0; hop < record.getHopCount(path); hop++) {
        int link = record.getLink(path, hop);
        LinkVictims victims = victimsByLink.get(link);
        if (victims != null && findFirstPath(record, link) == path) {
          victims.addRecord(record, sign);
        }
      }
    }
  }

  /** A path of {@code record} must cross {@code link}. */
  private static int findFirstPath(EncodedRecord record, int link) {
    int path = record.getFirstPath();
    while (!record.crossesLink(path, link)) {
      path = record.getNextPath(path);
    }
    return path;
  }
}
