package org.netquorum.reservation.state;

import org.jspecify.annotations.Nullable;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Restore;

/** Receives the results of the commands that this controller proposed, on the log thread. */
public interface CommandListener {
  /** {@code before} is the record that had the request's id before the command. */
  default void onRequestApplied(
      long index, Request request, Outcome outcome, @Nullable ReservationRecord before) {}

  default void onRestoreApplied(Restore restore) {}

  /**
   * {@code causeIndex} is the overbooked directed link for {@code NO_CAPACITY}, the slot of the
   * record whose egress port a new link would use for {@code MATCH_IN_USE}, and otherwise -1.
   */
  default void onChunkApplied(long index, InventoryChunk chunk, Outcome outcome, int causeIndex) {}
}
