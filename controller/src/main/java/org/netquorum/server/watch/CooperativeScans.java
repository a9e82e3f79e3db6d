package org.netquorum.server.watch;

import com.google.common.base.Suppliers;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.RecordCopy;
import org.netquorum.model.ReservationRecord.Phase;

/**
 * Lets concurrent transfers of all reservations share their API forms. A transfer reads blocks of
 * slots, and prefers one that another transfer has just read, so it needs no cache of the whole
 * state and no common start (journal/national-watches.md). Thread-safe.
 */
final class CooperativeScans {
  static final int BLOCK_SLOT_COUNT = 256;

  /** Up to four HTTP/2 windows of 1 MiB. More would lengthen the garbage collector's pauses. */
  private static final int MAX_RECENT_BLOCK_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 25, 4, 64);

  /** The block of a narrow scope would displace those that save work. */
  private static final int MIN_SHARED_CHANGE_COUNT = BLOCK_SLOT_COUNT / 4;

  /** {@code changes} is by slot within the block, and has delays from {@code inventory}. */
  private static final class Block {
    final int index;
    final Inventory inventory;
    final @Nullable ReservationChange[] changes = new ReservationChange[BLOCK_SLOT_COUNT];

    Block(int index, Inventory inventory) {
      this.index = index;
      this.inventory = inventory;
    }
  }

  private final BiPredicate<EncodedRecord, WatchScope> isIncluded;

  /** Oldest first. A block no longer changes once it is here. */
  private final ArrayDeque<Block> recentBlocks = new ArrayDeque<>();

  CooperativeScans(BiPredicate<EncodedRecord, WatchScope> isIncluded) {
    this.isIncluded = isIncluded;
  }

  /**
   * @param inventory that of the log index of {@code records}
   * @param scopes those of all readers of the result
   */
  StateCopy<ReservationChange> wrapCopy(
      RecordCopy records, Inventory inventory, List<WatchScope> scopes) {
    List<byte[]> prefixes = scopes.stream().map(WatchScope::getStoredIdPrefix).toList();
    Supplier<PrefixBlocks> prefixBlocks =
        Suppliers.memoize(() -> new PrefixBlocks(records, prefixes, BLOCK_SLOT_COUNT));
    return new StateCopy<>() {
      @Override
      public int getElementCount() {
        return records.getSlotLimit();
      }

      @Override
      public int getElementBytes() {
        return Integer.BYTES;
      }

      @Override
      public Reader<ReservationChange> createReader(WatchScope scope) {
        BitSet blocks = new BitSet();
        if (scope.getStoredIdPrefix().length == 0) {
          blocks.set(0, Math.ceilDiv(records.getSlotLimit(), BLOCK_SLOT_COUNT));
        } else {
          blocks.or(prefixBlocks.get().getBlocks(scope.getStoredIdPrefix()));
        }
        return new Scan(records, inventory, scope, blocks);
      }

      @Override
      public void close() {
        records.close();
        clearBlocks();
      }
    };
  }

  /** Returns the oldest recent block that is in {@code unreadBlocks}, or else an empty one. */
  @SuppressWarnings("ReferenceEquality")
  private synchronized Block selectBlock(BitSet unreadBlocks, Inventory inventory) {
    for (Block block : recentBlocks) {
      if (unreadBlocks.get(block.index) && block.inventory == inventory) {
        return block;
      }
    }
    // The other transfers most likely lack the block after the newest one too.
    int index = recentBlocks.isEmpty() ? -1 : unreadBlocks.nextSetBit(recentBlocks.getLast().index);
    return new Block(index < 0 ? unreadBlocks.nextSetBit(0) : index, inventory);
  }

  private synchronized void clearBlocks() {
    recentBlocks.clear();
  }

  private synchronized void shareBlock(Block block) {
    if (recentBlocks.size() == MAX_RECENT_BLOCK_COUNT) {
      recentBlocks.removeFirst();
    }
    recentBlocks.addLast(block);
  }

  private final class Scan implements StateCopy.Reader<ReservationChange> {
    private final RecordCopy records;
    private final Inventory inventory;
    private final WatchScope scope;
    private final BitSet unreadBlocks;
    private final EncodedRecord view = new EncodedRecord();
    private @Nullable Block source;
    private @Nullable Block result;
    private int createdCount;
    private int nextSlot;

    Scan(RecordCopy records, Inventory inventory, WatchScope scope, BitSet blocks) {
      this.records = records;
      this.inventory = inventory;
      this.scope = scope;
      unreadBlocks = blocks;
    }

    @Override
    public boolean hasRemaining() {
      return source != null || !unreadBlocks.isEmpty();
    }

    @Override
    public @Nullable ReservationChange readNext() {
      if (source == null) {
        source = selectBlock(unreadBlocks, inventory);
        unreadBlocks.clear(source.index);
        nextSlot = source.index * BLOCK_SLOT_COUNT;
      }
      ReservationChange change = readSlot(source, nextSlot++);
      if (nextSlot % BLOCK_SLOT_COUNT == 0 || nextSlot == records.getSlotLimit()) {
        if (result != null && createdCount >= MIN_SHARED_CHANGE_COUNT) {
          shareBlock(result);
        }
        source = null;
        result = null;
        createdCount = 0;
      }
      return change;
    }

    private @Nullable ReservationChange readSlot(Block block, int slot) {
      if (records.viewRecord(slot, view) == null
          || view.getPhase() == Phase.RELEASED
          || !isIncluded.test(view, scope)) {
        return null;
      }
      // The block may be from a copy of another log index.
      ReservationChange shared = block.changes[slot % BLOCK_SLOT_COUNT];
      if (shared != null && shared.getRecord().hasSameContent(view)) {
        return shared;
      }
      var change =
          new ReservationChange(view, ReservationChange.computeDelayMicros(view, inventory));
      if (change.getWeight() <= ChangeBuffer.MAX_SHARED_WEIGHT) {
        if (result == null) {
          result = new Block(block.index, inventory);
        }
        result.changes[slot % BLOCK_SLOT_COUNT] = change;
        createdCount++;
      }
      return change;
    }
  }
}
