package org.netquorum.reservation.state;

import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.wire.InventoryChunk;

/** Receives the results of this controller's proposals, while their decisions are applied. */
public interface DecisionListener {
  default void onRequestDecided(
      long requestId, int attempt, long checkedSequence, Outcome outcome) {}

  default void onRestorationDecided(int slot, long expectedRevision, Outcome outcome) {}

  /** {@code refusal} is null if the chunk took effect. */
  default void onChunkDecided(InventoryChunk chunk, @Nullable InventoryRefusal refusal) {}
}
