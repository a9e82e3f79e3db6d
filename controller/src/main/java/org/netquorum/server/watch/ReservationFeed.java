package org.netquorum.server.watch;

import com.google.protobuf.UnknownFieldSet;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationEvents;
import org.netquorum.api.ReservationFault;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Grant;
import org.netquorum.model.RecordChange;
import org.netquorum.model.RecordCodec;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;
import org.netquorum.reservation.ReservationView;
import org.netquorum.reservation.state.Tenants;
import org.netquorum.runtime.Scheduler;

/** The watch stream of reservations. Construct it on the state thread. */
public final class ReservationFeed extends ChangeFeed<ReservationChange, ReservationEvents> {
  /** Of the results of {@code converter}, only the faults may change while its arguments do not. */
  public record Encoder(
      BiFunction<ReservationView, Grant, Reservation> converter,
      Function<ReservationView, List<ReservationFault>> faultFinder) {}

  /**
   * If an inventory change affects more reservations, watchers get the full state instead, which
   * their own threads decode.
   */
  private static final int MAX_DELAY_CHANGES = 2000;

  private final LongSupplier clock;
  private final ReservationTable table;
  private final Supplier<Tenants> tenants;
  private final LongSupplier positionOffset;
  private final Encoder encoder;
  private final CooperativeScans scans;
  private Inventory lastInventory;

  public ReservationFeed(
      Scheduler stateThread,
      ReplicatedLog log,
      ReservationTable table,
      Supplier<Tenants> tenants,
      LongSupplier positionOffset,
      Encoder encoder) {
    super(stateThread, log, table, StateClass.RESERVATION, ReservationChange::readFromBuffer);
    clock = stateThread::getNanos;
    this.table = table;
    this.tenants = tenants;
    this.positionOffset = positionOffset;
    this.encoder = encoder;
    scans = new CooperativeScans(this::includesRecord);
    lastInventory = table.getInventory();
    table.addListener(
        new ReservationTable.Listener() {
          @Override
          public void onRecordChanged(RecordChange change) {
            EncodedRecord before = change.getBefore();
            EncodedRecord after = change.getAfter();
            if (after != null
                && (before == null
                    || after.getRevision() != before.getRevision()
                    || (after.getPhase() == Phase.ACTIVE && after.isConfirmed()))) {
              addRecord(after.getModifiedIndex(), after, table.getInventory());
            }
          }

          @Override
          public void onInventoryChanged(Inventory inventory) {
            addDelayChanges(lastInventory, inventory);
            lastInventory = inventory;
          }

          @Override
          public void onSnapshotLoaded() {
            resetWatchers();
          }
        });
  }

  private void addRecord(long index, EncodedRecord record, Inventory inventory) {
    ReservationChange.writeToBuffer(
        record, inventory, allocateChange(index, ReservationChange.getBufferLength(record)));
  }

  /** Adds the reservations on links whose delay changed, since their delay_us changes with it. */
  private void addDelayChanges(Inventory before, Inventory after) {
    BitSet slots = new BitSet();
    after
        .findLinksAffectingPaths(before)
        .filter(link -> before.getDelayMicros(link) != after.getDelayMicros(link))
        .forEach(link -> table.getIndex().forEachOnLink(link, slots::set));

    // A released record is omitted, since its id may name a newer reservation.
    List<ReservationRecord> records =
        slots.stream()
            .mapToObj(slot -> Objects.requireNonNull(table.getRecord(slot)))
            .filter(record -> record.phase() == Phase.ACTIVE)
            .limit(MAX_DELAY_CHANGES + 1)
            .toList();
    if (records.size() > MAX_DELAY_CHANGES) {
      resetWatchers();
    } else {
      for (ReservationRecord record : records) {
        addRecord(
            after.getLogIndex(), new EncodedRecord().wrap(RecordCodec.encode(record), 0), after);
      }
    }
  }

  @Override
  boolean needsCommittedEntries() {
    return table.hasUnconfirmedRecords();
  }

  @Override
  boolean isStateReadable() {
    return !table.mayHaveOpenNotices();
  }

  @Override
  long getPositionOffset() {
    return positionOffset.getAsLong();
  }

  /**
   * An id with a prefix can pass between tenants, and a change that is not sent supersedes none.
   */
  @Override
  @Nullable Object decodeKey(int[] encodedChange, WatchScope scope) {
    EncodedRecord record = ReservationChange.viewRecordInBuffer(encodedChange);
    return scope.includesRecord(record) ? record.decodeId() : null;
  }

  @Override
  StateCopy<ReservationChange> captureState(List<WatchScope> scopes) {
    return scans.wrapCopy(table.copyEncodedRecords(), table.getInventory(), scopes);
  }

  @Override
  boolean isIncluded(ReservationChange change, WatchScope scope) {
    return includesRecord(change.getRecord(), scope);
  }

  private boolean includesRecord(EncodedRecord record, WatchScope scope) {
    return scope.includesRecord(record)
        && record.getRevision() >= tenants.get().getMinRevision(scope.getGrant());
  }

  @Override
  int getElementIndex(ReservationChange change) {
    return change.getRecord().getSlot();
  }

  @Override
  int getWeight(ReservationChange change) {
    return change.getWeight();
  }

  /** The result is only for serialization: its reservations are serialized, as unknown fields. */
  @Override
  ReservationEvents encodeMessage(
      List<ReservationChange> changes, boolean reset, long resumeIndex, Grant grant) {
    ReservationEvents.Builder events =
        ReservationEvents.newBuilder().setReset(reset).setResumeIndex(resumeIndex);
    // A message has the newest state of each id; watchers apply its releases first.
    Map<String, ReservationChange> latest = LinkedHashMap.newLinkedHashMap(changes.size());
    for (ReservationChange change : changes) {
      if (change.getRecord().getPhase() == Phase.RELEASED) {
        latest.remove(change.getId());
        events.addReleasedIds(grant.localizeId(change.getId()));
      } else {
        latest.put(change.getId(), change);
      }
    }
    long nowNanos = clock.getAsLong();
    UnknownFieldSet.Field.Builder reservations = UnknownFieldSet.Field.newBuilder();
    for (ReservationChange change : latest.values()) {
      reservations.addLengthDelimited(
          change.encodeReservation(encoder, table.getInventory(), grant, nowNanos));
    }
    return events
        .setUnknownFields(
            UnknownFieldSet.newBuilder()
                .addField(ReservationEvents.CHANGED_FIELD_NUMBER, reservations.build())
                .build())
        .build();
  }
}
