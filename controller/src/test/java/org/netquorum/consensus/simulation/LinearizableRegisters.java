package org.netquorum.consensus.simulation;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.StateClass;

/**
 * Operations on a register take effect in real-time order. A register's version is the index of its
 * last write, so an operation must yield at least the highest version that completed before it
 * began. That also detects the loss of an acknowledged write.
 */
final class LinearizableRegisters {
  private record Register(StateClass stateClass, long key) {}

  private final Map<Register, Long> completedVersions = new HashMap<>();

  /** Begins an operation; the result is to be called with the version that it read or wrote. */
  LongConsumer beginOperation(StateClass stateClass, long key, String description) {
    Register register = new Register(stateClass, key);
    long minVersion = completedVersions.getOrDefault(register, 0L);
    return version -> {
      InvariantViolation.check(
          version >= minVersion,
          this,
          () ->
              "%s of %s gave version %d after version %d had completed"
                  .formatted(description, register, version, minVersion));
      completedVersions.merge(register, version, Math::max);
      completedVersions.merge(new Register(stateClass, ReplicatedLog.ALL_KEYS), version, Math::max);
    };
  }
}
