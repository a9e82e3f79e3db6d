package org.netquorum.bench;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.client.Watch;
import org.netquorum.emulator.EmulatorClient;

/** Toggles one link, and measures the time until a watch on every controller has shown it. */
final class VisibilityProbe implements AutoCloseable {
  /** A change that some controller has not shown by then is recorded with this latency. */
  private static final long TIMEOUT_MILLIS = 2000;

  private record Change(
      LinkStatus.State state, Set<String> unseenBy, CompletableFuture<Long> seenMicros) {}

  private final EmulatorClient emulators;
  private final Measurements measurements;
  private final List<String> controllerIds;
  private final ViewRequest port;
  private final List<Watch> watches = new ArrayList<>();
  private Change change =
      new Change(LinkStatus.State.UP, new HashSet<>(), new CompletableFuture<>());

  VisibilityProbe(
      ClusterClients clients,
      EmulatorClient emulators,
      Measurements measurements,
      String switchId,
      int portNumber) {
    this.emulators = emulators;
    this.measurements = measurements;
    controllerIds = clients.getControllerIds();
    port = ViewRequest.newBuilder().setSwitch(switchId).setPort(portNumber).build();
    for (String id : controllerIds) {
      watches.add(clients.getControllerClient(id).watchTopology(port, view -> onView(id, view)));
    }
  }

  private synchronized void onView(String controllerId, TopologyView view) {
    if (view.getLinksList().stream().anyMatch(link -> link.getState() == change.state())
        && change.unseenBy().remove(controllerId)
        && change.unseenBy().isEmpty()) {
      change.seenMicros().complete(MicrosClock.getMicros());
    }
  }

  private synchronized Change startChange() {
    LinkStatus.State state =
        change.state() == LinkStatus.State.UP ? LinkStatus.State.DOWN : LinkStatus.State.UP;
    change = new Change(state, new HashSet<>(controllerIds), new CompletableFuture<>());
    return change;
  }

  /** Makes one change and waits for it. */
  void toggleLink() {
    Change next = startChange();
    long startMicros =
        emulators
            .setLinkUp(port.getSwitch(), port.getPort(), next.state() == LinkStatus.State.UP)
            .join();
    long endMicros =
        next.seenMicros()
            .completeOnTimeout(
                startMicros + TIMEOUT_MILLIS * 1000, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .join();
    measurements.recordSample(
        Statistics.Metric.EVENT_VISIBLE, startMicros, endMicros, endMicros - startMicros);
  }

  /** Ends the watches, and leaves the link up. */
  @Override
  public void close() {
    watches.forEach(Watch::close);
    emulators.setLinkUp(port.getSwitch(), port.getPort(), true).join();
  }
}
