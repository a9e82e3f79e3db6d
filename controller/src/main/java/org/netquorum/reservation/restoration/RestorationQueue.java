package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.BitSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A queue of distinct slots, ordered by priority, and then by ingress switch. An ingress changes
 * one rule after another, so the one with the most reservations starts first. The replicated state
 * gives all controllers that order, so the moves of one ingress share its writes. The groups of one
 * priority take turns in a fixed fraction of the removals, so a large group starves no other
 * (journal/restoration-order.md).
 */
final class RestorationQueue {
  /** The groups get one removal in this many. */
  private static final int GROUP_TURN_PERIOD = 16;

  private static final Comparator<Ingress> BUSIEST_FIRST =
      Comparator.comparingInt(Ingress::recordCount).thenComparingInt(Ingress::source).reversed();

  private record Ingress(int source, int recordCount, IntArrayFIFOQueue slots) {}

  private final @Nullable IntUnaryOperator recordCounter;
  private final TreeMap<Integer, Level> levelsByPriority = new TreeMap<>();
  private final BitSet queuedSlots = new BitSet();
  private int size;
  private boolean areSearchesFailing;

  /**
   * {@code recordCounter} maps a switch index to the number of records with that source. If it is
   * null, the groups get all removals, which suits slots that are added again and again.
   */
  RestorationQueue(@Nullable IntUnaryOperator recordCounter) {
    this.recordCounter = recordCounter;
  }

  /** Failed searches occupy no ingress, so the groups get all removals while this is set. */
  void setSearchesFailing(boolean areFailing) {
    areSearchesFailing = areFailing;
  }

  /** Does nothing if {@code slot} is queued. */
  void addSlot(int priority, int group, int source, int slot) {
    if (!queuedSlots.get(slot)) {
      queuedSlots.set(slot);
      size++;
      levelsByPriority.computeIfAbsent(priority, _ -> new Level()).addSlot(group, source, slot);
    }
  }

  /** Requires that the queue is not empty. */
  int removeNextSlot() {
    Level level = levelsByPriority.firstEntry().getValue();
    int slot = level.removeNextSlot();
    if (level.slots.isEmpty()) {
      levelsByPriority.pollFirstEntry();
    }
    queuedSlots.clear(slot);
    size--;
    return slot;
  }

  /** Requires that the queue is not empty. */
  int getHighestPriority() {
    return levelsByPriority.firstKey();
  }

  boolean containsSlot(int slot) {
    return queuedSlots.get(slot);
  }

  int getSize() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** The slots of one priority. Each is in both orders, and one skips what the other removed. */
  private final class Level {
    final IntOpenHashSet slots = new IntOpenHashSet();
    private final Int2ObjectOpenHashMap<Ingress> ingressesBySource = new Int2ObjectOpenHashMap<>();
    private final PriorityQueue<Ingress> ingresses = new PriorityQueue<>(BUSIEST_FIRST);
    private final Int2ObjectLinkedOpenHashMap<IntArrayFIFOQueue> slotsByGroup =
        new Int2ObjectLinkedOpenHashMap<>();

    private int removalCount;

    void addSlot(int group, int source, int slot) {
      slots.add(slot);
      slotsByGroup.computeIfAbsent(group, _ -> new IntArrayFIFOQueue()).enqueue(slot);
      if (recordCounter == null) {
        return;
      }
      Ingress ingress = ingressesBySource.get(source);
      if (ingress == null) {
        ingress = new Ingress(source, recordCounter.applyAsInt(source), new IntArrayFIFOQueue());
        ingressesBySource.put(source, ingress);
        ingresses.add(ingress);
      }
      ingress.slots().enqueue(slot);
    }

    int removeNextSlot() {
      boolean isTurnOfGroup =
          recordCounter == null || areSearchesFailing || ++removalCount % GROUP_TURN_PERIOD == 0;
      int slot;
      do {
        slot = isTurnOfGroup ? removeFromNextGroup() : removeFromBusiestIngress();
      } while (!slots.remove(slot));
      return slot;
    }

    private int removeFromBusiestIngress() {
      Ingress ingress = ingresses.element();
      int slot = ingress.slots().dequeueInt();
      if (ingress.slots().isEmpty()) {
        ingressesBySource.remove(ingresses.remove().source());
      }
      return slot;
    }

    private int removeFromNextGroup() {
      int group = slotsByGroup.firstIntKey();
      IntArrayFIFOQueue groupSlots = slotsByGroup.getAndMoveToLast(group);
      int slot = groupSlots.dequeueInt();
      if (groupSlots.isEmpty()) {
        slotsByGroup.remove(group);
      }
      return slot;
    }
  }
}
