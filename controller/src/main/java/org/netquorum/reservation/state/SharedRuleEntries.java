package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.netquorum.model.RecordCodec;

/**
 * The shared rules of each switch, by label and by action. The table of a switch is one int array:
 * its size and owner, the entries in a hash table by label, and their labels in a hash table by
 * action. Both probe linearly. A copy shares each table until one instance writes to it.
 *
 * <p>An {@code entry} parameter is an offset in the table, valid until the next addition or
 * removal.
 */
final class SharedRuleEntries {
  static final int NO_ENTRY = -1;

  // The two reference counts of an entry.
  static final int ALL_REFERENCES = 1;
  static final int CURRENT_REFERENCES = 2;

  private static final int LABEL = 0;
  private static final int ACTION = 3;
  private static final int REVISION = 5;
  private static final int ENTRY_LENGTH = 7;

  private static final int SIZE = 0;
  private static final int OWNER = 1;
  private static final int FIRST_ENTRY = 2;

  private static final int FREE = 0;
  private static final int MIN_CAPACITY = 4;
  private static final int MIN_SHRINK_CAPACITY = 64;
  private static final int[] EMPTY_TABLE = createTable(MIN_CAPACITY);
  private static final AtomicInteger LAST_OWNER_ID = new AtomicInteger();

  private int[][] tables = new int[0][];
  private int ownerId = LAST_OWNER_ID.incrementAndGet();

  /** Returns an independent instance, which another thread may use. */
  SharedRuleEntries copy() {
    SharedRuleEntries copy = new SharedRuleEntries();
    copy.tables = tables.clone();
    ownerId = LAST_OWNER_ID.incrementAndGet();
    return copy;
  }

  int findEntry(int switchIndex, int label) {
    int[] table = getTable(switchIndex);
    int entry = probeLabel(table, label);
    return table[entry + LABEL] == FREE ? NO_ENTRY : entry;
  }

  /** Returns the label of a rule with {@code action}, or {@link LabelAllocator#NO_LABEL}. */
  int findLabel(int switchIndex, long action) {
    int[] table = getTable(switchIndex);
    int mask = getCapacity(table) - 1;
    for (int bucket = hashAction(action) & mask; ; bucket = (bucket + 1) & mask) {
      int label = table[getActionOffset(table, bucket)];
      if (label == FREE) {
        return LabelAllocator.NO_LABEL;
      }
      if (readAction(table, label) == action) {
        return label;
      }
    }
  }

  /** Returns the labels of a switch in ascending order. */
  int[] listLabels(int switchIndex) {
    int[] table = getTable(switchIndex);
    int[] labels = new int[table[SIZE]];
    for (int bucket = 0, count = 0; count < labels.length; bucket++) {
      if (table[getEntry(bucket) + LABEL] != FREE) {
        labels[count++] = table[getEntry(bucket) + LABEL];
      }
    }
    Arrays.sort(labels);
    return labels;
  }

  long getAction(int switchIndex, int entry) {
    return RecordCodec.readLong(tables[switchIndex], entry + ACTION);
  }

  long getRevision(int switchIndex, int entry) {
    return RecordCodec.readLong(tables[switchIndex], entry + REVISION);
  }

  /** Adds {@code delta} to one of the reference counts, and returns its new value. */
  int addReferences(int switchIndex, int entry, int field, int delta) {
    int[] table = getExclusiveTable(switchIndex);
    table[entry + field] += delta;
    return table[entry + field];
  }

  /** See {@link BlockPrefetcher}. */
  long prefetchTable(int switchIndex) {
    return getTable(switchIndex)[SIZE];
  }

  /** See {@link BlockPrefetcher}. */
  long prefetchEntry(int switchIndex, int label) {
    int[] table = getTable(switchIndex);
    int entry = getEntry(hashLabel(label) & (getCapacity(table) - 1));
    return (long) table[entry] + table[entry + ENTRY_LENGTH];
  }

  /** Adds an entry without references. The switch must not have {@code label}. */
  void addEntry(int switchIndex, int label, long action, long revision) {
    int[] table = getExclusiveTable(switchIndex);
    if (4 * ++table[SIZE] > 3 * getCapacity(table)) {
      table = resizeTable(switchIndex, 2 * getCapacity(table));
    }
    int entry = probeLabel(table, label);
    table[entry + LABEL] = label;
    RecordCodec.writeLong(table, entry + ACTION, action);
    RecordCodec.writeLong(table, entry + REVISION, revision);
    insertAction(table, action, label);
  }

  /** The entry must have no references. */
  void removeEntry(int switchIndex, int entry) {
    int[] table = getExclusiveTable(switchIndex);
    removeAction(table, RecordCodec.readLong(table, entry + ACTION), table[entry + LABEL]);
    int mask = getCapacity(table) - 1;
    int gap = (entry - FIRST_ENTRY) / ENTRY_LENGTH;
    for (int bucket = (gap + 1) & mask;
        table[getEntry(bucket) + LABEL] != FREE;
        bucket = (bucket + 1) & mask) {
      if (canMoveBack(hashLabel(table[getEntry(bucket) + LABEL]), gap, bucket, mask)) {
        System.arraycopy(table, getEntry(bucket), table, getEntry(gap), ENTRY_LENGTH);
        gap = bucket;
      }
    }
    Arrays.fill(table, getEntry(gap), getEntry(gap + 1), 0);
    if (--table[SIZE] < getCapacity(table) / 8 && getCapacity(table) >= MIN_SHRINK_CAPACITY) {
      resizeTable(switchIndex, getCapacity(table) / 2);
    }
  }

  private static void insertAction(int[] table, long action, int label) {
    table[getActionOffset(table, probeAction(table, action, FREE))] = label;
  }

  private static void removeAction(int[] table, long action, int label) {
    int mask = getCapacity(table) - 1;
    int gap = probeAction(table, action, label);
    for (int bucket = (gap + 1) & mask;
        table[getActionOffset(table, bucket)] != FREE;
        bucket = (bucket + 1) & mask) {
      int other = table[getActionOffset(table, bucket)];
      if (canMoveBack(hashAction(readAction(table, other)), gap, bucket, mask)) {
        table[getActionOffset(table, gap)] = other;
        gap = bucket;
      }
    }
    table[getActionOffset(table, gap)] = FREE;
  }

  /** Returns whether the probe sequence from {@code hash} to {@code bucket} passes {@code gap}. */
  private static boolean canMoveBack(int hash, int gap, int bucket, int mask) {
    return ((bucket - hash) & mask) >= ((bucket - gap) & mask);
  }

  /** Returns the entry that has {@code label}, or the free one at which it would be added. */
  private static int probeLabel(int[] table, int label) {
    int mask = getCapacity(table) - 1;
    for (int bucket = hashLabel(label) & mask; ; bucket = (bucket + 1) & mask) {
      int stored = table[getEntry(bucket) + LABEL];
      if (stored == label || stored == FREE) {
        return getEntry(bucket);
      }
    }
  }

  /** Returns the first bucket in the probe sequence of {@code action} that holds {@code value}. */
  private static int probeAction(int[] table, long action, int value) {
    int mask = getCapacity(table) - 1;
    int bucket = hashAction(action) & mask;
    while (table[getActionOffset(table, bucket)] != value) {
      bucket = (bucket + 1) & mask;
    }
    return bucket;
  }

  private static long readAction(int[] table, int label) {
    return RecordCodec.readLong(table, probeLabel(table, label) + ACTION);
  }

  private int[] resizeTable(int switchIndex, int capacity) {
    int[] table = tables[switchIndex];
    int[] resized = createTable(capacity);
    System.arraycopy(table, 0, resized, 0, FIRST_ENTRY);
    for (int entry = FIRST_ENTRY; entry < getEntry(getCapacity(table)); entry += ENTRY_LENGTH) {
      int label = table[entry + LABEL];
      if (label != FREE) {
        System.arraycopy(table, entry, resized, probeLabel(resized, label), ENTRY_LENGTH);
        insertAction(resized, RecordCodec.readLong(table, entry + ACTION), label);
      }
    }
    tables[switchIndex] = resized;
    return resized;
  }

  private int[] getTable(int switchIndex) {
    return switchIndex >= 0 && switchIndex < tables.length ? tables[switchIndex] : EMPTY_TABLE;
  }

  private int[] getExclusiveTable(int switchIndex) {
    if (switchIndex >= tables.length) {
      int previousLength = tables.length;
      tables = Arrays.copyOf(tables, Math.max(switchIndex + 1, previousLength * 3 / 2));
      Arrays.fill(tables, previousLength, tables.length, EMPTY_TABLE);
    }
    if (tables[switchIndex][OWNER] != ownerId) {
      tables[switchIndex] = tables[switchIndex].clone();
      tables[switchIndex][OWNER] = ownerId;
    }
    return tables[switchIndex];
  }

  private static int[] createTable(int capacity) {
    return new int[FIRST_ENTRY + (ENTRY_LENGTH + 1) * capacity];
  }

  private static int getCapacity(int[] table) {
    return (table.length - FIRST_ENTRY) / (ENTRY_LENGTH + 1);
  }

  private static int getEntry(int bucket) {
    return FIRST_ENTRY + ENTRY_LENGTH * bucket;
  }

  private static int getActionOffset(int[] table, int bucket) {
    return getEntry(getCapacity(table)) + bucket;
  }

  private static int hashLabel(int label) {
    return HashCommon.mix(label);
  }

  private static int hashAction(long action) {
    return (int) HashCommon.mix(action);
  }
}
