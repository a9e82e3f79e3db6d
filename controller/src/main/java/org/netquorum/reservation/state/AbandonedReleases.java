package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;

/**
 * The sequence numbers of the releases whose records the removal of their source switch deleted
 * before that switch had stopped their traffic. Immutable.
 */
final class AbandonedReleases {
  private final long[] sortedSequences;

  AbandonedReleases(LongStream sequences) {
    sortedSequences = sequences.sorted().toArray();
  }

  /** Adds the releases of {@code deletedRecords}, and omits those before {@code minSequence}. */
  AbandonedReleases withRecords(List<ReservationRecord> deletedRecords, long minSequence) {
    LongStream added =
        deletedRecords.stream()
            .filter(record -> record.phase() == Phase.RELEASED && !record.hasRetiredAllPaths())
            .mapToLong(ReservationRecord::revision);
    return new AbandonedReleases(
        LongStream.concat(Arrays.stream(sortedSequences), added)
            .filter(sequence -> sequence >= minSequence));
  }

  boolean containsSequence(long sequence) {
    return Arrays.binarySearch(sortedSequences, sequence) >= 0;
  }

  List<Long> copySequences() {
    return LongList.of(sortedSequences.clone());
  }
}
