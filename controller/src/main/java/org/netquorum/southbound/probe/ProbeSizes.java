package org.netquorum.southbound.probe;

import static org.netquorum.model.PathOverhead.MAX_MTU_BYTES;
import static org.netquorum.model.PathOverhead.MIN_JUMBO_MTU_BYTES;
import static org.netquorum.model.PathOverhead.MIN_MTU_BYTES;
import static org.netquorum.model.PathOverhead.STANDARD_MTU_BYTES;

import java.util.List;
import org.netquorum.model.PathOverhead;

/** Chooses the MTUs that probes test. Each list is descending, so the largest returns first. */
final class ProbeSizes {
  /**
   * For a link without a result. The padded ones return first and tell whether it is a link for
   * jumbo packets, so the paths that wait for it can have segments from the start.
   */
  static final List<Integer> INITIAL_MTUS_BYTES =
      List.of(MIN_JUMBO_MTU_BYTES, STANDARD_MTU_BYTES, 0);

  private ProbeSizes() {}

  /**
   * Returns the sizes of a round on a link with {@code mtuBytes}. One that is raised to hold only
   * one label above jumbo packets must lose its segments, so a smaller link also gets a probe that
   * fails until then.
   *
   * @param periodicMtuBytes the size whose return confirms {@code mtuBytes}
   */
  static List<Integer> listPeriodicMtusBytes(int mtuBytes, int periodicMtuBytes) {
    if (mtuBytes >= PathOverhead.ONE_LABEL_JUMBO_MTU_BYTES) {
      return List.of(periodicMtuBytes);
    }
    return List.of(
        mtuBytes < MIN_JUMBO_MTU_BYTES
            ? MIN_JUMBO_MTU_BYTES
            : PathOverhead.ONE_LABEL_JUMBO_MTU_BYTES,
        periodicMtuBytes);
  }

  /**
   * Returns the sizes of one attempt of a measurement. Only a link that has passed a jumbo size
   * gets the larger ones.
   *
   * @param knownBytes the result of the previous measurement
   * @param returnedBytes the largest size that has returned in this one
   */
  static List<Integer> listMtusBytes(int knownBytes, int returnedBytes, boolean isFirstAttempt) {
    boolean isJumbo = (returnedBytes > 0 ? returnedBytes : knownBytes) >= MIN_JUMBO_MTU_BYTES;
    if (isJumbo && isFirstAttempt) {
      return List.of(MAX_MTU_BYTES);
    }
    int largestBytes = isJumbo ? MAX_MTU_BYTES : MIN_JUMBO_MTU_BYTES;
    return PathOverhead.MTUS_BYTES.stream()
        .filter(bytes -> bytes <= largestBytes && bytes > Math.max(returnedBytes, MIN_MTU_BYTES))
        .toList();
  }
}
