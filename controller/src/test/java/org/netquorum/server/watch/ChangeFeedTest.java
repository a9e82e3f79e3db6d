package org.netquorum.server.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.google.common.reflect.Reflection;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.netquorum.api.OwnerEvents;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.SwitchOwner;
import org.netquorum.api.WatchOwnersRequest;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.StateClass;
import org.netquorum.runtime.Scheduler;
import org.netquorum.server.api.ApiServer;

/** A change feed behind a real API server, read by a client with the default limits of gRPC. */
@Timeout(120)
class ChangeFeedTest {
  private static final long ENTRY_INDEX = 2;

  /** Makes a change about as large as a reservation with a long id. */
  private static final String SWITCH_ID = "s".repeat(300);

  private final Scheduler scheduler =
      Reflection.newProxy(
          Scheduler.class,
          (_, method, arguments) ->
              switch (method.getName()) {
                case "getNanos" -> 0L;
                case "execute" -> {
                  ((Runnable) arguments[0]).run();
                  yield null;
                }
                default -> throw new UnsupportedOperationException(method.getName());
              });

  private final ReplicatedLog log =
      Reflection.newProxy(
          ReplicatedLog.class,
          (_, method, _) ->
              switch (method.getName()) {
                case "isReady" -> true;
                case "getAppliedIndex", "getVisibleIndex" -> ENTRY_INDEX;
                default -> throw new UnsupportedOperationException(method.getName());
              });

  private final ChangeFeed<Integer, OwnerEvents> feed =
      new ChangeFeed<>(scheduler, log, StateClass.OWNERSHIP, data -> data[0]) {
        @Override
        long getPositionOffset() {
          return 0;
        }

        @Override
        Stream<Integer> captureState() {
          throw new UnsupportedOperationException();
        }

        @Override
        OwnerEvents encodeMessage(List<Integer> epochs, boolean reset, long resumeIndex) {
          OwnerEvents.Builder events =
              OwnerEvents.newBuilder().setReset(reset).setResumeIndex(resumeIndex);
          for (int epoch : epochs) {
            events.addChanged(SwitchOwner.newBuilder().setSwitch(SWITCH_ID).setEpoch(epoch));
          }
          return events.build();
        }
      };

  @Test
  void largeEntryIsSplitAndOnlyItsLastMessageHasTheResumeIndex() throws Exception {
    List<Integer> expectedEpochs = IntStream.range(0, 16_384).boxed().toList();
    expectedEpochs.forEach(epoch -> feed.addChange(ENTRY_INDEX, new int[] {epoch}));
    var service =
        new OwnershipServiceGrpc.OwnershipServiceImplBase() {
          @Override
          public void watchOwners(
              WatchOwnersRequest request, StreamObserver<OwnerEvents> observer) {
            feed.startWatch(ENTRY_INDEX - 1, observer);
          }
        };
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try (ApiServer server =
        new ApiServer("127.0.0.1", 0, null, null, List.of(service), registry, () -> true)) {
      server.start();
      ManagedChannel channel =
          NettyChannelBuilder.forAddress("127.0.0.1", server.getPort()).usePlaintext().build();
      try {
        assertEquals(expectedEpochs, readEpochsThroughResumeIndex(channel));
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private static List<Integer> readEpochsThroughResumeIndex(ManagedChannel channel) {
    Iterator<OwnerEvents> watch =
        OwnershipServiceGrpc.newBlockingStub(channel)
            .watchOwners(WatchOwnersRequest.getDefaultInstance());
    List<Integer> epochs = new ArrayList<>();
    OwnerEvents events;
    do {
      events = watch.next();
      assertFalse(events.getReset());
      events.getChangedList().forEach(owner -> epochs.add((int) owner.getEpoch()));
    } while (events.getResumeIndex() == 0);
    assertEquals(ENTRY_INDEX, events.getResumeIndex());
    return epochs;
  }
}
