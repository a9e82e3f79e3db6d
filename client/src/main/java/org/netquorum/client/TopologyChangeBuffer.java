package org.netquorum.client;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.TopologyView;

/**
 * The net change that the consumer of a topology watch has yet to get. Messages wait here and not
 * in the transport, where their ages would grow unmeasured. Its size is bounded by the scope.
 */
final class TopologyChangeBuffer {
  private static final double MAX_AGE_MILLIS = 500;
  private static final int MAX_LINKS_PER_MESSAGE = 20_000;

  /** A stream whose messages arrive too old for this long is replaced. */
  private static final long MIN_LATE_TIMEOUT_NANOS = 1_000_000_000;

  /** Each stream repeats the scope, so the timeout doubles while they all are late. */
  private static final int MAX_DOUBLING_COUNT = 4;

  /**
   * A slower clock of the controller looks like a growing delay, which only a new stream resets.
   * One whose delay stays this far above its minimum is replaced before its messages are too old.
   */
  private static final long MAX_DELAY_GROWTH_NANOS = 100_000_000;

  private static final long DELAY_GROWTH_TIMEOUT_NANOS = 10_000_000_000L;

  private final LongSupplier nanoClock;

  /** By the link without its state. */
  private final Map<LinkStatus, LinkStatus> changedLinks = new LinkedHashMap<>();

  private @Nullable TopologyView lastMessage;

  /** The earliest time at which the controller can have received the call of the stream. */
  private long startNanos;

  /** The earliest time at which the controller can have created the last message. */
  private long createdNanos;

  private long minDelayNanos;

  /** The last time at which {@link #checkDelayGrowth} found no reason to replace the stream. */
  private long lowDelayTimeNanos;

  private boolean isLate;
  private long lateSinceNanos;
  private int lateStreamCount;
  private boolean isReset;
  private boolean isClosed;

  TopologyChangeBuffer(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Must precede the transmission of the stream's call. */
  synchronized void startStream() {
    startNanos = nanoClock.getAsLong();
    minDelayNanos = Long.MAX_VALUE;
    isLate = false;
  }

  /** Returns false if the stream should be replaced, since its messages arrive too late. */
  synchronized boolean addMessage(TopologyView message) {
    long nowNanos = nanoClock.getAsLong();
    long elapsedNanos = (long) (message.getWatchElapsedMs() * 1e6);
    // The controller's clock may run faster than this one. A slower one only raises the ages.
    startNanos += Math.min(0, nowNanos - elapsedNanos - startNanos);
    // Releases before 0.3.0 send no watch_elapsed_ms.
    createdNanos = elapsedNanos == 0 ? nowNanos : startNanos + elapsedNanos;
    lastMessage = message;
    if (message.getReset()) {
      isReset = true;
      changedLinks.clear();
    }
    for (LinkStatus link : message.getLinksList()) {
      LinkStatus key =
          link.toBuilder()
              .clearState()
              .clearDamped()
              .clearVerification()
              .clearVerifiedMtu()
              .build();
      changedLinks.remove(key);
      changedLinks.put(key, link);
    }
    notifyAll();
    return checkLateness(message, nowNanos) && checkDelayGrowth(message, nowNanos);
  }

  private boolean checkDelayGrowth(TopologyView message, long nowNanos) {
    long delayNanos = nowNanos - createdNanos;
    minDelayNanos = Math.min(minDelayNanos, delayNanos);
    // checkLateness replaces a late stream, with a backoff.
    if (delayNanos - minDelayNanos <= MAX_DELAY_GROWTH_NANOS || isLate || message.getIncomplete()) {
      lowDelayTimeNanos = nowNanos;
    }
    return nowNanos - lowDelayTimeNanos <= DELAY_GROWTH_TIMEOUT_NANOS;
  }

  private boolean checkLateness(TopologyView message, long nowNanos) {
    if (message.getAgeMs() + (nowNanos - createdNanos) / 1e6 <= MAX_AGE_MILLIS) {
      isLate = false;
      lateStreamCount = 0;
    } else if (!isLate || message.getIncomplete()) {
      // The transfer of a large scope delays its own messages.
      isLate = true;
      lateSinceNanos = nowNanos;
    } else if (nowNanos - lateSinceNanos > MIN_LATE_TIMEOUT_NANOS << lateStreamCount) {
      isLate = false;
      lateStreamCount = Math.min(lateStreamCount + 1, MAX_DOUBLING_COUNT);
      return false;
    }
    return true;
  }

  synchronized void close() {
    isClosed = true;
    notifyAll();
  }

  /**
   * Waits for a message, and returns null after {@link #close}. A change that has passed the age
   * bound waits for the next message, which renews it. Only the removal of the scope, which no
   * message follows, is returned at any age.
   */
  synchronized @Nullable TopologyView takeMessage() throws InterruptedException {
    while (true) {
      double heldMillis = (nanoClock.getAsLong() - createdNanos) / 1e6;
      if (lastMessage != null
          && (lastMessage.getAgeMs() + heldMillis <= MAX_AGE_MILLIS || hasFinalRemoval())) {
        return removeChanges(lastMessage, heldMillis);
      }
      if (isClosed) {
        return null;
      }
      wait();
    }
  }

  private boolean hasFinalRemoval() {
    return isClosed
        && !changedLinks.isEmpty()
        && changedLinks.values().stream()
            .allMatch(link -> link.getState() == LinkStatus.State.REMOVED);
  }

  private TopologyView removeChanges(TopologyView label, double heldMillis) {
    TopologyView.Builder message =
        label.toBuilder()
            .clearLinks()
            .setReset(isReset)
            .setAgeMs(label.getAgeMs() + heldMillis)
            .setInventoryAgeMs(label.getInventoryAgeMs() + heldMillis);
    Iterator<LinkStatus> links = changedLinks.values().iterator();
    while (links.hasNext() && message.getLinksCount() < MAX_LINKS_PER_MESSAGE) {
      message.addLinks(links.next());
      links.remove();
    }
    isReset = false;
    if (links.hasNext()) {
      message.setIncomplete(true);
    } else {
      lastMessage = null;
    }
    return message.build();
  }
}
