package org.netquorum.bench;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;

/** A source of operations. All methods are called on the dispatcher's thread. */
interface Workload {
  /** Returns the next untimed operation, or null while no more are needed. */
  @Nullable Operation pollPreload();

  /** Returns the next timed operation, in order of {@code atMicros}, or null at the end. */
  @Nullable Operation pollTimed();

  /** Returns the measured phases, which follow one another from time 0. */
  List<Phase> getPhases();

  /** Returns one operation for each link and switch that the workload fails at any time. */
  default Set<Operation> getFailures() {
    return Set.of();
  }

  /** Returns how long before time 0 the first timed operation may be scheduled. */
  long getWarmUpMicros();

  /** Returns whether every operation must be sent, however late, with reads in order per id. */
  boolean isReplay();

  /** Reports the outcome of a write; {@code REASON_UNSPECIFIED} is success. */
  default void onWriteResult(Operation operation, Reason reason) {}
}
