package org.netquorum.southbound.feed;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.function.IntConsumer;
import org.netquorum.model.RuleMemoryLimit;

/**
 * Chooses the owned switches whose rule tables are in memory. Admission keeps the state small
 * enough for all of them. If a heap was reduced, or an earlier release admitted too much, they are
 * loaded in round-robin order, so that each switch still converges. State thread only.
 */
final class RuleTableCache {
  private final RuleMemoryLimit budget;
  private final IntConsumer loadTable;
  private final IntConsumer unloadTable;

  /** By switch, in the order of loading: the last estimate of its table. */
  private final Int2LongLinkedOpenHashMap loadedTableBytes = new Int2LongLinkedOpenHashMap();

  private final IntLinkedOpenHashSet waitingSwitches = new IntLinkedOpenHashSet();
  private long usedBytes;

  RuleTableCache(RuleMemoryLimit budget, IntConsumer loadTable, IntConsumer unloadTable) {
    this.budget = budget;
    this.loadTable = loadTable;
    this.unloadTable = unloadTable;
  }

  /** Loads or unloads the table of a switch that was acquired, possibly again. */
  void addSwitch(int switchIndex) {
    removeSwitch(switchIndex);
    if (!tryLoadTable(switchIndex)) {
      deferSwitch(switchIndex);
    }
  }

  void removeSwitch(int switchIndex) {
    usedBytes -= loadedTableBytes.remove(switchIndex);
    waitingSwitches.remove(switchIndex);
  }

  /** Estimates the loaded tables again, and returns whether {@link #rotateTables} has work. */
  boolean updateEstimates() {
    for (var table : loadedTableBytes.int2LongEntrySet()) {
      long tableBytes = budget.estimateTableBytes(table.getIntKey());
      usedBytes += tableBytes - table.setValue(tableBytes);
    }
    return !waitingSwitches.isEmpty() || usedBytes > budget.getCapacityBytes();
  }

  int[] getLoadedSwitches() {
    return loadedTableBytes.keySet().toIntArray();
  }

  /** Unloads as many of {@code convergedSwitches} as the waiting ones need, and loads those. */
  void rotateTables(int[] convergedSwitches) {
    long waitingBytes = waitingSwitches.intStream().mapToLong(budget::estimateTableBytes).sum();
    for (int switchIndex : convergedSwitches) {
      long tableBytes = loadedTableBytes.get(switchIndex);
      if (!fitsBeside(tableBytes, usedBytes - tableBytes + waitingBytes)) {
        removeSwitch(switchIndex);
        deferSwitch(switchIndex);
      }
    }
    while (!waitingSwitches.isEmpty() && tryLoadTable(waitingSwitches.firstInt())) {
      waitingSwitches.removeFirstInt();
    }
  }

  private boolean tryLoadTable(int switchIndex) {
    long tableBytes = budget.estimateTableBytes(switchIndex);
    if (!fitsBeside(tableBytes, usedBytes)) {
      return false;
    }
    loadedTableBytes.put(switchIndex, tableBytes);
    usedBytes += tableBytes;
    loadTable.accept(switchIndex);
    return true;
  }

  /** A table by itself always fits, since a part of one would delete valid rules. */
  private boolean fitsBeside(long tableBytes, long otherBytes) {
    return tableBytes == 0
        || otherBytes == 0
        || tableBytes + otherBytes <= budget.getCapacityBytes();
  }

  private void deferSwitch(int switchIndex) {
    waitingSwitches.add(switchIndex);
    unloadTable.accept(switchIndex);
  }
}
