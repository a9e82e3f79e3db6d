package org.netquorum.consensus.simulation;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.StateClass;

/** Within one boot, the applied and visible indexes never decrease, and visible is applied. */
final class MonotonicIndexes implements Invariant {
  private final Map<Long, long[]> indexesByIncarnation = new HashMap<>();

  @Override
  public void onProgress(SimulatedController controller) {
    ReplicatedLog log = controller.getLog();
    long[] indexes = {
      log.getAppliedIndex(),
      log.getVisibleIndex(StateClass.RESERVATION),
      log.getVisibleIndex(StateClass.OWNERSHIP)
    };
    long[] previous = indexesByIncarnation.getOrDefault(log.getIncarnation(), indexes);
    indexesByIncarnation.put(log.getIncarnation(), indexes);
    for (int position = 0; position < indexes.length; position++) {
      InvariantViolation.check(
          indexes[position] >= previous[position] && indexes[position] <= indexes[0],
          this,
          () -> Arrays.toString(previous) + " became " + Arrays.toString(indexes));
    }
  }
}
