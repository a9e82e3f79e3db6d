package org.netquorum.server.watch;

import com.google.protobuf.ByteString;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reservation;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Grant;
import org.netquorum.model.RecordCodec;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.ReservationView;

/**
 * One state of a reservation, which watchers on any thread share. The inventory may change before
 * an event is sent, so it has the path's delay at its own log index.
 */
final class ReservationChange {
  /** Watchers share an API form for this long, so its faults are at most as old. */
  static final long ENCODING_LIFETIME_NANOS = 50_000_000L;

  /** In a {@link ChangeBuffer}, the delay precedes the record. */
  private static final int RECORD_OFFSET = 2;

  /** The hops that fit in 1 KiB, with the longest switch ids. */
  private static final int HOPS_PER_WEIGHT = 8;

  /** The 128 bytes of a description that fit in 1 KiB, even if JSON escapes them. */
  private static final int OPTION_FIELDS_PER_WEIGHT = 32;

  /** The API form for the watchers with {@code grant}, as of {@code createdNanos}. */
  private record Encoding(Grant grant, long createdNanos, ByteString bytes) {}

  private final EncodedRecord record;
  private final String id;
  private final long delayMicros;
  private final int weight;
  private volatile @Nullable Encoding lastEncoding;

  /** Copies {@code view}. */
  ReservationChange(EncodedRecord view, long delayMicros) {
    record = new EncodedRecord().wrap(view.toArray(), 0);
    this.delayMicros = delayMicros;
    id = record.decodeId();
    weight =
        1
            + record.getTotalHopCount() / HOPS_PER_WEIGHT
            + record.getOptionsLength() / OPTION_FIELDS_PER_WEIGHT;
  }

  static int getBufferLength(EncodedRecord record) {
    return RECORD_OFFSET + record.getLength();
  }

  static void writeToBuffer(EncodedRecord record, Inventory inventory, int[] data) {
    RecordCodec.writeLong(data, 0, computeDelayMicros(record, inventory));
    record.copyTo(data, RECORD_OFFSET);
  }

  static ReservationChange readFromBuffer(int[] data) {
    return new ReservationChange(viewRecordInBuffer(data), RecordCodec.readLong(data, 0));
  }

  static EncodedRecord viewRecordInBuffer(int[] data) {
    return new EncodedRecord().wrap(data, RECORD_OFFSET);
  }

  static long computeDelayMicros(EncodedRecord record, Inventory inventory) {
    long delayMicros = 0;
    if (record.getPhase() == Phase.ACTIVE) {
      int path = record.getLastPath();
      for (int hop = 0; hop < record.getHopCount(path); hop++) {
        delayMicros += inventory.getDelayMicros(record.getLink(path, hop));
      }
    }
    return delayMicros;
  }

  EncodedRecord getRecord() {
    return record;
  }

  String getId() {
    return id;
  }

  /** See {@link ChangeFeed#getWeight}. */
  int getWeight() {
    return weight;
  }

  /** Returns the serialized {@link Reservation}. */
  ByteString encodeReservation(
      BiFunction<ReservationView, Grant, Reservation> encoder,
      Inventory inventory,
      Grant grant,
      long nowNanos) {
    Encoding encoding = lastEncoding;
    if (encoding == null
        || !encoding.grant().equals(grant)
        || nowNanos - encoding.createdNanos() > ENCODING_LIFETIME_NANOS) {
      ReservationRecord decoded = record.decode();
      var view = new ReservationView(decoded, inventory, decoded.isConfirmed(), delayMicros);
      encoding = new Encoding(grant, nowNanos, encoder.apply(view, grant).toByteString());
      lastEncoding = encoding;
    }
    return encoding.bytes();
  }
}
