package org.netquorum.policy;

import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.netquorum.api.Quorum;
import org.netquorum.api.Quorums;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The settings that this controller has observed since it started. */
final class QuorumHistory {
  private static final Logger LOG = LoggerFactory.getLogger(QuorumHistory.class);
  private static final int MAX_ENTRIES = 512;

  private final InstantSource wallClock;
  private final Map<StateClass, Quorum> currentByClass = new ConcurrentSkipListMap<>();
  private final ArrayDeque<Quorum> entries = new ArrayDeque<>();

  QuorumHistory(InstantSource wallClock) {
    this.wallClock = wallClock;
  }

  /** Returns false, and records nothing, if the setting is the current one. */
  boolean recordSetting(StateClass stateClass, QuorumSize size, boolean adaptive, String reason) {
    Quorum current = currentByClass.get(stateClass);
    if (current != null
        && current.getWriteQuorum() == size.write()
        && current.getReadQuorum() == size.read()
        && current.getAdaptive() == adaptive
        && current.getReason().equals(reason)) {
      return false;
    }
    if (current != null) {
      LOG.info(
          "{} quorum is W={} R={}: {}", stateClass.getApiName(), size.write(), size.read(), reason);
    }
    Quorum entry =
        Quorum.newBuilder()
            .setClass_(stateClass.getApiName())
            .setWriteQuorum(size.write())
            .setReadQuorum(size.read())
            .setAdaptive(adaptive)
            .setReason(reason)
            .setSinceMs(wallClock.millis())
            .build();
    currentByClass.put(stateClass, entry);
    entries.add(entry);
    if (entries.size() > MAX_ENTRIES) {
      entries.removeFirst();
    }
    return true;
  }

  /**
   * Removes the entries of {@code stateClass} that came from the log, during its replay. If the log
   * pins the class, it also removes this controller's own choices, which the pin had preceded.
   */
  void discardLoggedSettings(StateClass stateClass, boolean isPinned) {
    entries.removeIf(entry ->
        entry.getClass_().equals(stateClass.getApiName())
            && (isPinned || stateClass.isStrong() || !entry.getAdaptive()));
    // Makes recordSetting list the next setting, even if it equals the discarded one.
    currentByClass.computeIfPresent(
        stateClass,
        (_, current) ->
            entries.contains(current) ? current : current.toBuilder().clearReason().build());
  }

  /** Callable from any thread. */
  Quorum getCurrent(StateClass stateClass) {
    return Objects.requireNonNull(currentByClass.get(stateClass));
  }

  Quorums buildReply() {
    return Quorums.newBuilder()
        .addAllQuorums(currentByClass.values())
        .addAllHistory(entries)
        .build();
  }
}
