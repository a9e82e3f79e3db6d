package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import org.netquorum.reservation.wire.StoredRequestGeneration;

/**
 * An immutable map from keys to nonzero values. It reads them in their stored form, so copies of
 * the state and snapshots share them. An entry takes 16 bytes, and 1 in the bucket index.
 */
final class RequestGeneration {
  static final int ENTRY_BYTES = 17;

  private static final int MEAN_BUCKET_SIZE = 4;

  private final StoredRequestGeneration stored;
  private final LongBuffer keys;
  private final LongBuffer values;

  /** The index of the first entry of each bucket, and then the number of entries. */
  private final int[] bucketStarts;

  RequestGeneration(StoredRequestGeneration stored) {
    this.stored = stored;
    keys = stored.getKeys().asReadOnlyByteBuffer().asLongBuffer();
    values = stored.getValues().asReadOnlyByteBuffer().asLongBuffer();
    bucketStarts = indexBuckets(keys);
  }

  /** Stores the parallel {@code keys} and {@code values} in {@code builder}, by bucket. */
  static RequestGeneration createGeneration(
      StoredRequestGeneration.Builder builder, long[] keys, long[] values) {
    int[] cursors = indexBuckets(LongBuffer.wrap(keys));
    long[] orderedKeys = new long[keys.length];
    long[] orderedValues = new long[keys.length];
    for (int index = 0; index < keys.length; index++) {
      int position = cursors[computeBucket(keys[index], cursors)]++;
      orderedKeys[position] = keys[index];
      orderedValues[position] = values[index];
    }
    return new RequestGeneration(
        builder.setKeys(encodeLongs(orderedKeys)).setValues(encodeLongs(orderedValues)).build());
  }

  static ByteString encodeLongs(long[] longs) {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * longs.length);
    bytes.asLongBuffer().put(longs);
    return UnsafeByteOperations.unsafeWrap(bytes.array());
  }

  StoredRequestGeneration getStored() {
    return stored;
  }

  /** Returns 0 if there is no such key. */
  long findValue(long key) {
    int bucket = computeBucket(key, bucketStarts);
    for (int index = bucketStarts[bucket]; index < bucketStarts[bucket + 1]; index++) {
      if (keys.get(index) == key) {
        return values.get(index);
      }
    }
    return 0;
  }

  private static int[] indexBuckets(LongBuffer keys) {
    int[] starts = new int[keys.limit() / MEAN_BUCKET_SIZE + 2];
    for (int index = 0; index < keys.limit(); index++) {
      starts[computeBucket(keys.get(index), starts) + 1]++;
    }
    for (int bucket = 1; bucket < starts.length; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    return starts;
  }

  /** Snapshots store the entries in this order, so it must never change. */
  private static int computeBucket(long key, int[] bucketStarts) {
    return (int)
        Math.unsignedMultiplyHigh(ReservationKeys.hashValues(key), bucketStarts.length - 1L);
  }
}
