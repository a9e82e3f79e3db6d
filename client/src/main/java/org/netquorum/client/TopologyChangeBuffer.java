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

  /** The bound on the ratio of the client's and the controller's clock rates. */
  private static final double MAX_CLOCK_RATE_RATIO = 1.01;

  private final LongSupplier nanoClock;

  /** By the link without its state. */
  private final Map<LinkStatus, LinkStatus> changedLinks = new LinkedHashMap<>();

  private @Nullable TopologyView lastMessage;

  /** When the last message would have arrived with the shortest delay of its stream. */
  private long receivedNanos;

  /** The {@code watch_elapsed_ms} of the stream's last message, or 0 before its first. */
  private double elapsedMillis;

  private boolean isReset;
  private boolean isClosed;

  TopologyChangeBuffer(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  synchronized void startStream() {
    elapsedMillis = 0;
  }

  synchronized void addMessage(TopologyView message) {
    long nowNanos = nanoClock.getAsLong();
    long intervalNanos =
        (long) ((message.getWatchElapsedMs() - elapsedMillis) * MAX_CLOCK_RATE_RATIO * 1e6);
    receivedNanos =
        elapsedMillis == 0
            ? nowNanos
            : receivedNanos + Math.min(nowNanos - receivedNanos, intervalNanos);
    elapsedMillis = message.getWatchElapsedMs();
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
      double heldMillis = (nanoClock.getAsLong() - receivedNanos) / 1e6;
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
