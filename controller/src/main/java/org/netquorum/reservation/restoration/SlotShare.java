package org.netquorum.reservation.restoration;

/** The slots that one controller is responsible for. */
interface SlotShare {
  /** Returns the first slot of this share that is at least {@code firstSlot}. */
  int findNextSlot(int firstSlot);

  boolean containsSlot(int slot);

  /**
   * Returns an upper bound of the number of its slots among any {@code slotCount} adjacent ones.
   */
  int estimateSlotCount(int slotCount);

  /** Returns the number of controllers that divide the slots. */
  int count();

  /** The slots that are in {@code first} or in {@code second}. */
  record Union(SlotShare first, SlotShare second) implements SlotShare {
    @Override
    public int findNextSlot(int firstSlot) {
      return Math.min(first.findNextSlot(firstSlot), second.findNextSlot(firstSlot));
    }

    @Override
    public boolean containsSlot(int slot) {
      return first.containsSlot(slot) || second.containsSlot(slot);
    }

    @Override
    public int estimateSlotCount(int slotCount) {
      return first.estimateSlotCount(slotCount) + second.estimateSlotCount(slotCount);
    }

    @Override
    public int count() {
      return Math.max(first.count(), second.count());
    }
  }
}
