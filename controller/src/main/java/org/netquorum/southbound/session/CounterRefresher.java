package org.netquorum.southbound.session;

import java.util.function.LongConsumer;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.confirmation.FlowCache;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;

/**
 * Makes Open vSwitch update the counters of its tunnel and patch ports. They get the bytes of
 * cached flows only in a revalidation, which follows each flow-mod, even one that changes nothing.
 * Once that flow-mod is revalidated, they include all earlier packets. See
 * journal/bugs/WRONG-66-tunnel-counters.md.
 */
final class CounterRefresher {
  /** Refreshes overlap, so that the counters of a slow switch are read after every round. */
  private static final int MAX_PENDING_COUNT = 8;

  /** No rule of netquorum matches this Ethernet type, the second one for local experiments. */
  private static final ControllerMessage EMPTY_DELETION =
      new ControllerMessage.DeleteRule(new FlowKey(0, 0, FlowMatch.ANY.withEthType(0x88b6)));

  private final Scheduler scheduler;
  private final SwitchChannel channel;
  private final FlowCache cache;
  private final LongConsumer reader;
  private int pendingCount;
  private long refreshedNanos;

  /** {@code reader} runs after a refresh, with a time that the counters are no older than. */
  CounterRefresher(
      Scheduler scheduler, SwitchChannel channel, FlowCache cache, LongConsumer reader) {
    this.scheduler = scheduler;
    this.channel = channel;
    this.cache = cache;
    this.reader = reader;
  }

  void refreshCounters() {
    if (pendingCount == MAX_PENDING_COUNT) {
      return;
    }
    pendingCount++;
    long startNanos = scheduler.getNanos();
    channel.send(EMPTY_DELETION);
    channel.bufferRequest(ControllerMessage.Request.BARRIER, _ -> awaitRevalidation(startNanos));
    cache.prepareRevalidation();
    channel.flush();
  }

  private void awaitRevalidation(long startNanos) {
    cache.runWhenRevalidated(() -> {
      pendingCount--;
      refreshedNanos = startNanos;
      // One round can complete several refreshes, and the reading gets the time of the last.
      scheduler.execute(() -> reader.accept(refreshedNanos));
    });
  }
}
