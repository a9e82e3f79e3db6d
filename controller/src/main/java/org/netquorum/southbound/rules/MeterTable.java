package org.netquorum.southbound.rules;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.MeterBurst;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteMeter;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.rules.TableEntry.Deletion;

/**
 * Our meters on one switch, and the allocation of their ids. Deleting a meter also deletes its
 * rules, so a meter is deleted only after its last reference, and its id reused only after that.
 */
final class MeterTable {
  /** The rate of a meter that the switch does not hold, or that is not ours. */
  static final long ABSENT = -1;

  /** Above every id that {@link #findFreeId} can reach; keeps foreign ids out of the bit set. */
  private static final int ID_LIMIT = 1 << 23;

  private final class Meter extends TableEntry {
    final int id;
    long rateKbps = ABSENT;
    long burstKilobits;
    int referenceCount;
    Deletion deletion = Deletion.NONE;

    Meter(int id) {
      this.id = id;
    }

    @Override
    Deletion getDeletion() {
      return deletion;
    }

    @Override
    @Nullable TableChange findNextChange() {
      return deletion == Deletion.NONE || wasAttempted(TableChange.Step.METER)
          ? null
          : new TableChange(TableChange.Step.METER, new DeleteMeter(id), -1);
    }

    @Override
    void onSucceeded(TableChange change) {
      deletion = Deletion.NONE;
      heldCount--;
      freeId(id);
    }
  }

  private final RuleTable table;
  private final int firstId;
  private final MeterBurst burst;
  private final Int2ObjectOpenHashMap<Meter> metersById = new Int2ObjectOpenHashMap<>(0);

  /** Bit {@code n} stands for the id {@code firstId + n}. */
  private final BitSet usedIds = new BitSet(0);

  private int heldCount;
  private boolean hasUnlistedRule;

  MeterTable(RuleTable table) {
    this.table = table;
    firstId = table.getContext().firstMeterId().getAsInt();
    burst = table.getContext().meterBurst();
  }

  /** The lower ids belong to other writers. */
  boolean isAllocatable(int meterId) {
    return meterId >= firstId && meterId < ID_LIMIT;
  }

  int findFreeId() {
    return firstId + usedIds.nextClearBit(0);
  }

  /** The id 0 stands for no meter. */
  void addReference(int meterId) {
    if (meterId != 0) {
      getMeter(meterId).referenceCount++;
    }
  }

  /** Leaves the meter of {@code command} to a rule that the last listing did not show. */
  void addUnlistedRule(ControllerMessage.Command command) {
    Meter meter = getMeter(MeterInspector.getChangedMeterId(command));
    meter.referenceCount++;
    meter.deletion = Deletion.NONE;
    hasUnlistedRule = true;
  }

  /** Returns whether the references are known only after another listing. */
  boolean hasUnlistedRule() {
    return hasUnlistedRule;
  }

  /** Another writer can put one meter into several of our rules. */
  boolean isShared(int meterId) {
    Meter meter = metersById.get(meterId);
    return meter != null && meter.referenceCount > 1;
  }

  void removeReference(int meterId, Deletion deletion) {
    if (meterId != 0 && --getMeter(meterId).referenceCount == 0) {
      delete(getMeter(meterId), deletion);
    }
  }

  /** Deletes the listed meters that no listed rule uses. */
  void deleteUnreferenced() {
    for (Meter meter : List.copyOf(metersById.values())) {
      if (meter.referenceCount == 0) {
        delete(meter, Deletion.AFTER_GRACE_PERIOD);
      }
    }
  }

  private void delete(Meter meter, Deletion deletion) {
    if (meter.rateKbps == ABSENT) {
      freeId(meter.id);
      return;
    }
    meter.deletion = deletion;
    if (deletion == Deletion.AT_ONCE) {
      table.enqueue(meter);
    } else {
      // Cached flows must not lose their meter, or get that of another reservation.
      table.enqueueAfterRevalidation(meter);
    }
  }

  private Meter getMeter(int meterId) {
    if (isAllocatable(meterId)) {
      usedIds.set(meterId - firstId);
    }
    return metersById.computeIfAbsent(meterId, Meter::new);
  }

  private void freeId(int meterId) {
    metersById.remove(meterId);
    if (isAllocatable(meterId)) {
      usedIds.clear(meterId - firstId);
    }
  }

  int getMeterCount() {
    return heldCount;
  }

  int[] listMeterIds() {
    return metersById.keySet().intStream().filter(id -> getRate(id) != ABSENT).toArray();
  }

  long getRate(int meterId) {
    Meter meter = metersById.get(meterId);
    return meter == null ? ABSENT : meter.rateKbps;
  }

  /** Returns whether the meter has {@code rateKbps} and the configured burst. */
  boolean isConfigured(int meterId, long rateKbps) {
    return isConfigured(meterId, rateKbps, /* pathCount= */ 0);
  }

  /** See {@link MeterBurst#computeKilobits(long, int)}. */
  boolean isConfigured(int meterId, long rateKbps, int pathCount) {
    Meter meter = metersById.get(meterId);
    return meter != null
        && meter.rateKbps == rateKbps
        && meter.burstKilobits == burst.computeKilobits(rateKbps, pathCount);
  }

  /** Returns whether a listed meter agrees with this table. */
  boolean containsMeter(SwitchMessage.Meter listed) {
    Meter meter = metersById.get(listed.meterId());
    return meter != null
        && meter.rateKbps == listed.rateKbps()
        && meter.burstKilobits == listed.burstKilobits();
  }

  void addListedMeter(SwitchMessage.Meter listed) {
    setRate(listed.meterId(), listed.rateKbps(), listed.burstKilobits());
  }

  void setRate(int meterId, long rateKbps, long burstKilobits) {
    Meter meter = getMeter(meterId);
    heldCount += meter.rateKbps == ABSENT ? 1 : 0;
    meter.rateKbps = rateKbps;
    meter.burstKilobits = burstKilobits;
  }
}
