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

  /** {@code refusal} is null if the chunk took effect. */
  default void onChunkApplied(
      long index, InventoryChunk chunk, @Nullable InventoryRefusal refusal) {}
}
