package org.netquorum.server.watch;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationEvents;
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
public final class ReservationFeed extends ChangeFeed<ReservationFeed.Change, ReservationEvents> {
  /**
   * The inventory may change before an event is sent, so it has the path's delay at its own log
   * index. It is encoded as the delay, followed by the record.
   */
  record Change(
      ReservationRecord record,
      long delayMicros,
      AtomicReference<@Nullable Encoding> lastEncoding) {
    private static final int RECORD_OFFSET = 2;

    Change(ReservationRecord record, long delayMicros) {
      this(record, delayMicros, new AtomicReference<>());
    }

    static Change decode(int[] data) {
      return new Change(wrapRecord(data).decode(), RecordCodec.readLong(data, 0));
    }

    static EncodedRecord wrapRecord(int[] data) {
      return new EncodedRecord().wrap(data, RECORD_OFFSET);
    }
  }

  /** The API form of a change for the watchers with {@code grant}, as of {@code createdNanos}. */
  record Encoding(Grant grant, long createdNanos, Reservation reservation) {}

  /** Watchers share an encoding for this long, so its faults are at most as old. */
  private static final long ENCODING_LIFETIME_NANOS = 50_000_000L;

  /**
   * If an inventory change affects more reservations, watchers get the full state instead, which
   * their own threads decode.
   */
  private static final int MAX_DELAY_CHANGES = 2000;

  /** The hops that fit in 1 KiB, with the longest switch ids. */
  private static final int HOPS_PER_WEIGHT = 8;

  /** The characters of a description that fit in 1 KiB, even if JSON escapes them. */
  private static final int CHARACTERS_PER_WEIGHT = 128;

  private static final Object OTHER_TENANTS_KEY = new Object();

  private final LongSupplier clock;
  private final ReservationTable table;
  private final Supplier<Tenants> tenants;
  private final LongSupplier positionOffset;
  private final BiFunction<ReservationView, Grant, Reservation> encoder;
  private Inventory lastInventory;

  public ReservationFeed(
      Scheduler stateThread,
      ReplicatedLog log,
      ReservationTable table,
      Supplier<Tenants> tenants,
      LongSupplier positionOffset,
      BiFunction<ReservationView, Grant, Reservation> encoder) {
    super(stateThread, log, table, StateClass.RESERVATION, Change::decode);
    clock = stateThread::getNanos;
    this.table = table;
    this.tenants = tenants;
    this.positionOffset = positionOffset;
    this.encoder = encoder;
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
    long delayMicros = 0;
    if (record.getPhase() == Phase.ACTIVE) {
      int path = record.getLastPath();
      for (int hop = 0; hop < record.getHopCount(path); hop++) {
        delayMicros += inventory.getDelayMicros(record.getLink(path, hop));
      }
    }
    int[] data = allocateChange(index, Change.RECORD_OFFSET + record.getLength());
    RecordCodec.writeLong(data, 0, delayMicros);
    record.copyTo(data, Change.RECORD_OFFSET);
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

  @Override
  Object decodeKey(int[] encodedChange, Grant grant) {
    EncodedRecord record = Change.wrapRecord(encodedChange);
    String id = record.decodeId();
    // An id with a prefix can pass between tenants, and a change that is not sent supersedes none.
    return Grant.getIdPrefix(id).isEmpty() || grant.includesTenant(record.decodeTenant())
        ? id
        : OTHER_TENANTS_KEY;
  }

  @Override
  Stream<Change> captureState() {
    Inventory inventory = table.getInventory();
    return table
        .copyRecords()
        .filter(record -> record.phase() != Phase.RELEASED)
        .map(record -> new Change(record, ReservationView.computeDelayMicros(record, inventory)));
  }

  @Override
  boolean isIncluded(Change change, Grant grant) {
    return grant.includesTenant(change.record().demand().options().tenant())
        && change.record().revision() >= tenants.get().getMinRevision(grant);
  }

  @Override
  int getElementIndex(Change change) {
    return change.record().slot();
  }

  @Override
  int getWeight(Change change) {
    return 1
        + change.record().listHeldPaths().stream().mapToInt(path -> path.links().length).sum()
            / HOPS_PER_WEIGHT
        + change.record().demand().options().description().length() / CHARACTERS_PER_WEIGHT;
  }

  @Override
  ReservationEvents encodeMessage(
      List<Change> changes, boolean reset, long resumeIndex, Grant grant) {
    ReservationEvents.Builder events =
        ReservationEvents.newBuilder().setReset(reset).setResumeIndex(resumeIndex);
    // A message has the newest state of each id; watchers apply its releases first.
    Map<String, Change> latest = new LinkedHashMap<>();
    for (Change change : changes) {
      ReservationRecord record = change.record();
      if (record.phase() == Phase.RELEASED) {
        latest.remove(record.id());
        events.addReleasedIds(grant.localizeId(record.id()));
      } else {
        latest.put(record.id(), change);
      }
    }
    long nowNanos = clock.getAsLong();
    latest.values().forEach(change -> events.addChanged(encodeChange(change, grant, nowNanos)));
    ReservationEvents message = events.build();
    // The message caches its size, which spares the API thread half of the serialization.
    int _ = message.getSerializedSize();
    return message;
  }

  private Reservation encodeChange(Change change, Grant grant, long nowNanos) {
    Encoding encoding = change.lastEncoding().get();
    if (encoding == null
        || !encoding.grant().equals(grant)
        || nowNanos - encoding.createdNanos() > ENCODING_LIFETIME_NANOS) {
      ReservationRecord record = change.record();
      var view =
          new ReservationView(
              record, table.getInventory(), record.isConfirmed(), change.delayMicros());
      encoding = new Encoding(grant, nowNanos, encoder.apply(view, grant));
      change.lastEncoding().set(encoding);
    }
    return encoding.reservation();
  }
}
