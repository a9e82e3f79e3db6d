package org.netquorum.reservation.state;

import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Restore;

/** Receives the results of the commands that this controller proposed, on the log thread. */
public interface CommandListener {
  default void onRequestApplied(long index, Request request, Outcome outcome) {}

  /** Unlike the other methods, this one also receives the requests of other controllers. */
  default void onAnyRequestApplied(Request request, Outcome outcome) {}

  default void onRestoreApplied(Restore restore) {}

  /** {@code refusal} is null if the chunk took effect. */
  default void onChunkApplied(
      long index, InventoryChunk chunk, @Nullable InventoryRefusal refusal) {}
}
