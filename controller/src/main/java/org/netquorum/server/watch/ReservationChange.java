package org.netquorum.server.watch;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationFault;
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
  /** The faults in a shared API form are verified again after this time. */
  static final long FAULT_LIFETIME_NANOS = 50_000_000L;

  /** In a {@link ChangeBuffer}, the delay precedes the record. */
  private static final int RECORD_OFFSET = 2;

  /** The hops that fit in 1 KiB, with the longest switch ids. */
  private static final int HOPS_PER_WEIGHT = 8;

  /** The 128 bytes of a description that fit in 1 KiB, even if JSON escapes them. */
  private static final int OPTION_FIELDS_PER_WEIGHT = 32;

  /** The API form for the watchers with {@code grant}, as of {@code verifiedNanos}. */
  private record Encoding(
      Grant grant,
      Inventory inventory,
      List<ReservationFault> faults,
      long verifiedNanos,
      ByteString bytes) {}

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
  @SuppressWarnings("ReferenceEquality")
  ByteString encodeReservation(
      ReservationFeed.Encoder encoder, Inventory inventory, Grant grant, long nowNanos) {
    Encoding last = lastEncoding;
    Encoding shared =
        last != null && last.inventory() == inventory && last.grant().equals(grant) ? last : null;
    if (shared != null && nowNanos - shared.verifiedNanos() <= FAULT_LIFETIME_NANOS) {
      return shared.bytes();
    }
    ReservationRecord decoded = record.decode();
    var view = new ReservationView(decoded, inventory, decoded.isConfirmed(), delayMicros);
    Encoding encoding;
    if (shared != null && shared.faults().equals(encoder.faultFinder().apply(view))) {
      encoding = new Encoding(grant, inventory, shared.faults(), nowNanos, shared.bytes());
    } else {
      Reservation reservation = encoder.converter().apply(view, grant);
      encoding =
          new Encoding(
              grant, inventory, reservation.getFaultsList(), nowNanos, reservation.toByteString());
    }
    lastEncoding = encoding;
    return encoding.bytes();
  }
}
