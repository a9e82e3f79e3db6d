package org.netquorum.emulator;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.netquorum.emulator.wire.Empty;
import org.netquorum.emulator.wire.TrafficBatch;
import org.netquorum.transport.EventLoopScheduler;

/**
 * Propagates traffic changes periodically, and sends those that leave the process to their host. It
 * works in short tasks, so that a burst of changes does not delay the replies of the switches.
 */
final class TrafficExchange implements Runnable {
  private static final int MAX_BATCH_FLOW_COUNT = 50_000;

  /** The pause after a task is this many times its duration. */
  private static final int DURATION_FACTOR = 3;

  /**
   * It also grows with the lateness of the task's timer, so a busy thread or machine does little of
   * this work. In a flap storm, the changes of a link then cancel out.
   */
  private static final int LATENESS_FACTOR = 16;

  private static final long MAX_PAUSE_NANOS = 100_000_000L;

  private final EmulatedNetwork network;
  private final NetworkLayout layout;
  private final ControlChannels channels;
  private final EventLoopScheduler switchThread;
  private final Int2ObjectOpenHashMap<LongOpenHashSet> unsentFlows = new Int2ObjectOpenHashMap<>();

  /** One call at a time per process keeps the rates of a flow in order. */
  private final BitSet busyEmulators = new BitSet();

  private boolean isPropagating;

  TrafficExchange(
      EmulatedNetwork network,
      NetworkLayout layout,
      ControlChannels channels,
      EventLoopScheduler switchThread) {
    this.network = network;
    this.layout = layout;
    this.channels = channels;
    this.switchThread = switchThread;
  }

  @Override
  public void run() {
    if (!isPropagating) {
      propagateChanges(System.nanoTime());
    }
    for (var entry : unsentFlows.int2ObjectEntrySet()) {
      if (!entry.getValue().isEmpty() && !busyEmulators.get(entry.getIntKey())) {
        sendFlows(entry.getIntKey(), entry.getValue());
      }
    }
  }

  private void propagateChanges(long dueNanos) {
    long startNanos = System.nanoTime();
    isPropagating = !network.traffic.propagateChanges(this::queueFlow);
    if (isPropagating) {
      long endNanos = System.nanoTime();
      long pauseNanos =
          Math.clamp(
              DURATION_FACTOR * (endNanos - startNanos) + LATENESS_FACTOR * (startNanos - dueNanos),
              1,
              MAX_PAUSE_NANOS);
      switchThread.schedule(pauseNanos, () -> propagateChanges(endNanos + pauseNanos));
    }
  }

  private void queueFlow(long flow) {
    int emulatorIndex =
        layout.getEmulatorIndex(layout.inventory.getTarget(TrafficModel.getLink(flow)));
    unsentFlows.computeIfAbsent(emulatorIndex, _ -> new LongOpenHashSet()).add(flow);
  }

  private void sendFlows(int emulatorIndex, LongOpenHashSet flows) {
    TrafficBatch.Builder builder = TrafficBatch.newBuilder();
    for (var iterator = flows.iterator();
        iterator.hasNext() && builder.getKeysCount() < MAX_BATCH_FLOW_COUNT; ) {
      long flow = iterator.nextLong();
      builder.addKeys(flow).addRatesKbps(network.traffic.getFlowRateKbps(flow));
      iterator.remove();
    }
    TrafficBatch batch = builder.build();
    busyEmulators.set(emulatorIndex);
    // The call starts on the control thread, where its set-up cannot delay echo replies.
    CompletableFuture.supplyAsync(
            () ->
                channels.<Empty>callEmulator(
                    emulatorIndex, (stub, observer) -> stub.offerTraffic(batch, observer)),
            channels.group)
        .thenCompose(response -> response)
        .whenCompleteAsync(
            (_, failure) -> {
              busyEmulators.clear(emulatorIndex);
              if (failure != null) {
                flows.addAll(batch.getKeysList());
              }
            },
            switchThread.getEventLoop());
  }
}
