package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.ExpectedFailures.expectFailure;
import static org.netquorum.view.TopologyViewTest.createRequest;

import io.grpc.stub.ServerCallStreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.netquorum.api.ApiException;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.Reason;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.server.service.ViewGrpcService;
import org.netquorum.view.read.ViewReply;

/** Drives the gRPC service over simulated views; its steps run on the test thread. */
@Timeout(120)
class TopologyWatchTest {
  private static final class RecordingStream extends ServerCallStreamObserver<ViewReply> {
    final List<TopologyView> messages = new ArrayList<>();
    boolean ready = true;
    Reason failure;

    @Override
    public void onNext(ViewReply reply) {
      messages.add(ViewReplies.toTopologyView(reply));
    }

    @Override
    public void onError(Throwable error) {
      failure = ApiException.fromThrowable(error).getReason();
    }

    @Override
    public boolean isReady() {
      return ready;
    }

    @Override
    public void setOnCancelHandler(Runnable handler) {}

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public void onCompleted() {}

    @Override
    public void setCompression(String compression) {}

    @Override
    public void setOnReadyHandler(Runnable handler) {}

    @Override
    public void disableAutoInboundFlowControl() {}

    @Override
    public void request(int count) {}

    @Override
    public void setMessageCompression(boolean enabled) {}
  }

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private SimulatedViews cluster;
  private ViewGrpcService endpoint;

  @Test
  void blockedStreamGetsNothingAndThenOnlyTheNetChange() throws InterruptedException {
    startCluster(4);
    RecordingStream stream = openWatch(createRequest());
    runUntil(() -> !stream.messages.isEmpty());
    assertEquals(12, stream.messages.removeFirst().getLinksCount());

    stream.ready = false;
    for (int link : new int[] {1, 2, 1}) {
      cluster.toggleLink(link);
      cluster.network.runMillis(100);
      tasks.take().run();
    }
    assertEquals(List.of(), stream.messages);
    stream.ready = true;
    runUntil(() -> !stream.messages.isEmpty());
    assertEquals(
        List.of(2),
        stream.messages.getFirst().getLinksList().stream().map(SimulatedViews::getLink).toList());
  }

  /** The stream stays ready while its messages fit the window of a client that does not read. */
  @Test
  void messageThatWaitsInTheClientsLibraryKeepsItsAge() throws InterruptedException {
    startCluster(4);
    RecordingStream stream = openWatch(createRequest());
    runUntil(() -> !stream.messages.isEmpty());
    cluster.toggleLink(1);
    cluster.network.runMillis(2000);
    runUntil(() -> stream.messages.size() > 1);

    double ageMillis = stream.messages.getFirst().getAgeMs();
    expectFailure(
        "WRONG-39",
        "misses a change",
        () -> assertTrue(ageMillis >= 2000, "age_ms " + ageMillis + " misses a change of 2 s ago"));
  }

  @Test
  void everyMessageHasTheTimeSinceItsOwnWatchStarted() throws InterruptedException {
    startCluster(4);
    for (int watchIndex = 0; watchIndex < 2; watchIndex++) {
      long startNanos = cluster.network.getTrueNanos();
      RecordingStream stream = openWatch(createRequest());
      for (int messageIndex = 0; messageIndex < 3; messageIndex++) {
        cluster.network.runMillis(300);
        long earliestNanos = cluster.network.getTrueNanos();
        runUntil(() -> !stream.messages.isEmpty());
        TopologyView message = stream.messages.removeFirst();
        assertTrue(
            message.getWatchElapsedMs() >= (earliestNanos - startNanos) / 1e6
                && message.getWatchElapsedMs()
                    <= (cluster.network.getTrueNanos() - startNanos) / 1e6,
            message.toString());
      }
    }
  }

  @Test
  void largeScopeArrivesInBoundedMessages() throws InterruptedException {
    startCluster(7000);
    RecordingStream stream = openWatch(createRequest());
    runUntil(() -> stream.messages.size() == 2);
    assertEquals(
        List.of(20_000, 1000), stream.messages.stream().map(TopologyView::getLinksCount).toList());
    assertEquals(
        List.of(true, false), stream.messages.stream().map(TopologyView::getIncomplete).toList());
    assertEquals(
        List.of(true, false), stream.messages.stream().map(TopologyView::getReset).toList());
  }

  @Test
  void staleSwitchEndsACompleteWatchAndIsReportedToAPartialOne() throws InterruptedException {
    startCluster(4);
    RecordingStream complete = openWatch(createRequest());
    RecordingStream partial = openWatch(createRequest().setPartial(true));
    runUntil(() -> !complete.messages.isEmpty() && !partial.messages.isEmpty());
    cluster.silenceSwitch(1);
    cluster.network.runMillis(1000);
    runUntil(
        () -> complete.failure != null && partial.messages.getLast().getStaleSwitchesCount() > 0);
    assertEquals(Reason.STALE_VIEW, complete.failure);
    assertEquals(LinkStatus.State.STALE, partial.messages.getLast().getLinks(0).getState());
  }

  @Test
  void watchOfARemovedLinkSendsTheRemovalAndThenEnds() throws InterruptedException {
    startCluster(4);
    RecordingStream stream = openWatch(createRequest().setSwitch("s3").setPort(1));
    runUntil(() -> !stream.messages.isEmpty());
    cluster.inventories[2] = InventoryAgeTest.removeLink(cluster.inventories[2], 3);
    runUntil(() -> stream.failure != null);
    assertEquals(Reason.NOT_FOUND, stream.failure);
    assertEquals(
        List.of(LinkStatus.State.UP, LinkStatus.State.REMOVED),
        stream.messages.stream()
            .flatMap(message -> message.getLinksList().stream())
            .map(LinkStatus::getState)
            .toList());
  }

  @Test
  void onlyAStalledWatchIsEnded() throws InterruptedException {
    startCluster(4);
    List<RecordingStream> streams =
        Stream.generate(() -> openWatch(createRequest())).limit(64).toList();
    streams.getFirst().ready = false;
    cluster.network.runMillis(61_000);
    runUntil(() -> streams.getFirst().failure != null);
    assertEquals(Reason.OVERLOADED, streams.getFirst().failure);
    assertTrue(streams.stream().skip(1).allMatch(stream -> stream.failure == null));
  }

  private void startCluster(int switchesPerController) {
    cluster = new SimulatedViews(1, 1, 3, switchesPerController);
    cluster.network.runMillis(500);
    endpoint =
        new ViewGrpcService(
            cluster.getView(2),
            () -> true,
            tasks::add,
            cluster.network::getTrueNanos,
            cluster.network::getTrueNanos);
  }

  private RecordingStream openWatch(ViewRequest.Builder request) {
    RecordingStream stream = new RecordingStream();
    endpoint.watchTopology(request.build(), stream);
    return stream;
  }

  private void runUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      // No task is queued while a read waits for simulated time to pass.
      Runnable task = tasks.poll(20, TimeUnit.MILLISECONDS);
      if (task != null) {
        task.run();
      }
      cluster.network.runMillis(1);
    }
  }
}
