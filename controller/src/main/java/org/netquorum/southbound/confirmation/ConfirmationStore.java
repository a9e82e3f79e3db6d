package org.netquorum.southbound.confirmation;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.OwnerTable;

/** Keeps the last confirmation of each rule until its path arrives, and knows which have ended. */
final class ConfirmationStore {
  private static final int MAX_CONFIRMATION_COUNT = 1 << 18;

  private final OwnerTable owners;

  /** By switch: the first connection that is not known to have ended. */
  private final Int2ObjectOpenHashMap<SwitchConnectionId> connections =
      new Int2ObjectOpenHashMap<>();

  private Map<RuleId, Confirmation> recent = new HashMap<>();
  private Map<RuleId, Confirmation> older = new HashMap<>();

  ConfirmationStore(OwnerTable owners) {
    this.owners = owners;
  }

  void addConfirmation(Confirmation confirmation) {
    endConnectionsBefore(confirmation.connection());
    if (recent.size() < MAX_CONFIRMATION_COUNT) {
      recent.put(confirmation.id(), confirmation);
    }
  }

  void endConnectionsBefore(SwitchConnectionId connection) {
    SwitchConnectionId known = connections.get(connection.switchIndex());
    if (known == null || known.precedes(connection)) {
      connections.put(connection.switchIndex(), connection);
    }
  }

  @Nullable Confirmation findConfirmation(RuleId id) {
    Confirmation confirmation = recent.get(id);
    return confirmation == null ? older.get(id) : confirmation;
  }

  /** Discards the confirmations that were added before the previous call. */
  void discardOlder() {
    older = recent;
    recent = new HashMap<>();
  }

  /**
   * Returns whether a confirmation of {@code connection} counts. A later owner deletes the rules
   * whose decision it has not seen.
   */
  boolean isCurrent(SwitchConnectionId connection) {
    return connection.epoch() == owners.getOwner(connection.switchIndex()).epoch()
        && !connection.precedes(connections.getOrDefault(connection.switchIndex(), connection));
  }
}
