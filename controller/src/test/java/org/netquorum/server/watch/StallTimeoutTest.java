package org.netquorum.server.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.netquorum.api.ApiException;
import org.netquorum.api.OwnerEvents;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.SwitchOwner;
import org.netquorum.api.WatchOwnersRequest;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Grant;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;
import org.netquorum.runtime.Scheduler;
import org.netquorum.server.api.ApiServer;

/** A change feed in virtual time behind a real API server. */
@Timeout(120)
class StallTimeoutTest {
  private static final int SOURCE_SLOT_COUNT = 113;

  private static final List<Integer> ELEMENTS = IntStream.range(0, 100_000).boxed().toList();

  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicLong closedCopyCount = new AtomicLong();
  private final List<ManagedChannel> channels = new ArrayList<>();

  private final Scheduler scheduler =
      new Scheduler() {
        @Override
        public long getNanos() {
          return nowNanos.get();
        }

        @Override
        public void execute(Runnable task) {
          task.run();
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
          task.run();
        }
      };

  private final ReplicatedLog log =
      Reflection.newProxy(
          ReplicatedLog.class,
          (_, method, arguments) ->
              switch (method.getName()) {
                case "isReady" -> true;
                case "getAppliedIndex", "getVisibleIndex" -> 1L;
                case "read" -> {
                  ((ReplicatedLog.ReadCallback) arguments[3]).onComplete(true);
                  yield null;
                }
                default -> throw new UnsupportedOperationException(method.getName());
              });

  private final ReservationTable table =
      Reflection.newProxy(ReservationTable.class, (_, _, _) -> null);

  /** Its full state exceeds every flow control window. */
  private final ChangeFeed<Integer, OwnerEvents> feed =
      new ChangeFeed<>(scheduler, log, table, StateClass.OWNERSHIP, data -> data[0]) {
        @Override
        Object decodeKey(int[] encodedChange, WatchScope scope) {
          return encodedChange[0];
        }

        @Override
        int getElementIndex(Integer epoch) {
          return epoch;
        }

        @Override
        long getPositionOffset() {
          return 0;
        }

        @Override
        StateCopy<Integer> captureState(List<WatchScope> scopes) {
          return new StateCopy<>() {
            @Override
            public int getElementCount() {
              return ELEMENTS.size();
            }

            @Override
            public int getElementBytes() {
              return Integer.BYTES;
            }

            @Override
            public Reader<Integer> createReader(WatchScope scope) {
              return StateCopy.ofList(ELEMENTS, Integer.BYTES).createReader(scope);
            }

            @Override
            public void close() {
              closedCopyCount.incrementAndGet();
            }
          };
        }

        @Override
        OwnerEvents encodeMessage(
            List<Integer> epochs, boolean reset, long resumeIndex, Grant grant) {
          OwnerEvents.Builder events = OwnerEvents.newBuilder();
          epochs.forEach(epoch -> events.addChanged(SwitchOwner.newBuilder().setEpoch(epoch)));
          return events.build();
        }
      };

  @AfterEach
  void closeChannels() {
    channels.forEach(ManagedChannel::shutdownNow);
  }

  @Test
  void unreadWatchesFreeTheirSlotsAfterTheTimeout() throws Exception {
    var service =
        new OwnershipServiceGrpc.OwnershipServiceImplBase() {
          @Override
          public void watchOwners(
              WatchOwnersRequest request, StreamObserver<OwnerEvents> observer) {
            feed.startWatch(0, observer);
          }
        };
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try (ApiServer server =
        new ApiServer("127.0.0.1", 0, null, null, List.of(service), registry, () -> true)) {
      server.start();
      Iterator<OwnerEvents> firstWatch = startWatch(server);
      for (int count = 1; count < SOURCE_SLOT_COUNT; count++) {
        startWatch(server);
      }
      nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(59));
      assertOverloaded("128 watches", () -> startWatch(server));

      // A watcher that is still filling its window starts its timeout later.
      var refusals = registry.get("netquorum.api.requests").tag("outcome", "OVERLOADED").counter();
      assertEquals(1, refusals.count());
      while (refusals.count() <= SOURCE_SLOT_COUNT) {
        nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(2));
        Thread.sleep(20);
      }
      assertEquals(SOURCE_SLOT_COUNT, closedCopyCount.get());
      startWatch(server);
      assertOverloaded(
          "has not read the stream for 60 s", () -> firstWatch.forEachRemaining(_ -> {}));
    }
  }

  /** Returns after the first message, or throws the refusal. */
  private Iterator<OwnerEvents> startWatch(ApiServer server) {
    channels.add(
        NettyChannelBuilder.forAddress("127.0.0.1", server.getPort())
            .usePlaintext()
            .flowControlWindow(16 << 10)
            .build());
    Iterator<OwnerEvents> watch =
        OwnershipServiceGrpc.newBlockingStub(channels.getLast())
            .watchOwners(WatchOwnersRequest.getDefaultInstance());
    assertTrue(watch.hasNext());
    return watch;
  }

  private static void assertOverloaded(String expectedText, Runnable call) {
    StatusRuntimeException refusal = assertThrows(StatusRuntimeException.class, call::run);
    assertEquals(Reason.OVERLOADED, ApiException.fromThrowable(refusal).getReason());
    assertTrue(refusal.getMessage().contains(expectedText), refusal.getMessage());
  }
}
