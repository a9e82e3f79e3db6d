package org.netquorum.server.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import io.grpc.BindableService;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.netquorum.api.OwnerEvents;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationEvents;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.SwitchOwner;
import org.netquorum.api.WatchOwnersRequest;
import org.netquorum.api.WatchReservationsRequest;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.Grant;
import org.netquorum.model.PathVersion;
import org.netquorum.model.RecordBuffer;
import org.netquorum.model.ReservationIndex;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;
import org.netquorum.reservation.state.InventoryChanges;
import org.netquorum.reservation.state.Tenants;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.runtime.Scheduler;
import org.netquorum.server.api.ApiServer;

/** A change feed behind a real API server, read by a client with the default limits of gRPC. */
@Timeout(120)
class ChangeFeedTest {
  private static final long ENTRY_INDEX = 2;
  private static final int SWITCH_COUNT = 16_384;

  /** Makes a change about as large as a reservation with a long id. */
  private static final String SWITCH_ID = "s".repeat(300);

  private final List<Runnable> timers = new ArrayList<>();

  private volatile long nowNanos;
  private volatile Runnable onMessageEncoded = () -> {};

  private final Scheduler scheduler =
      Reflection.newProxy(
          Scheduler.class,
          (_, method, arguments) ->
              switch (method.getName()) {
                case "getNanos" -> nowNanos;
                case "execute" -> {
                  synchronized (this) {
                    ((Runnable) arguments[0]).run();
                  }
                  yield null;
                }
                case "schedule" -> {
                  timers.add((Runnable) arguments[1]);
                  yield null;
                }
                default -> throw new UnsupportedOperationException(method.getName());
              });

  /** The index that the controller has applied, and that is visible. */
  private volatile long localIndex = ENTRY_INDEX;

  /** The index that a linearizable read reaches. */
  private volatile long clusterIndex = ENTRY_INDEX;

  /** The reservation class has no visible entry above this index. */
  private volatile long reservationVisibleLimit = Long.MAX_VALUE;

  private final List<ReservationTable.Listener> listeners = new ArrayList<>();
  private Inventory inventory = createInventory(10, 1);

  private final ReplicatedLog log =
      Reflection.newProxy(
          ReplicatedLog.class,
          (_, method, arguments) ->
              switch (method.getName()) {
                case "isReady" -> true;
                case "getAppliedIndex" -> localIndex;
                case "getVisibleIndex" ->
                    arguments[0] == StateClass.RESERVATION
                        ? Math.min(localIndex, reservationVisibleLimit)
                        : localIndex;
                case "runWhenVisible" -> null;
                case "read" -> {
                  localIndex = clusterIndex;
                  ((ReplicatedLog.ReadCallback) arguments[3]).onComplete(true);
                  yield null;
                }
                default -> throw new UnsupportedOperationException(method.getName());
              });

  private final ChangeFeed<Integer, OwnerEvents> feed =
      new ChangeFeed<>(scheduler, log, createTable(), StateClass.OWNERSHIP, data -> data[0]) {
        @Override
        long getPositionOffset() {
          return 0;
        }

        @Override
        Object decodeKey(int[] encodedChange, WatchScope scope) {
          return encodedChange[0] % SWITCH_COUNT;
        }

        @Override
        int getElementIndex(Integer epoch) {
          return epoch % SWITCH_COUNT;
        }

        @Override
        StateCopy<Integer> captureState(List<WatchScope> scopes) {
          return StateCopy.ofList(IntStream.range(0, SWITCH_COUNT).boxed().toList(), Integer.BYTES);
        }

        @Override
        OwnerEvents encodeMessage(
            List<Integer> epochs, boolean reset, long resumeIndex, Grant grant) {
          OwnerEvents.Builder events =
              OwnerEvents.newBuilder().setReset(reset).setResumeIndex(resumeIndex);
          for (int epoch : epochs) {
            events.addChanged(SwitchOwner.newBuilder().setSwitch(SWITCH_ID).setEpoch(epoch));
          }
          onMessageEncoded.run();
          return events.build();
        }
      };

  @Test
  void largeEntryIsSplitAndOnlyItsLastMessageHasTheResumeIndex() throws Exception {
    List<Integer> expectedEpochs = IntStream.range(0, SWITCH_COUNT).boxed().toList();
    expectedEpochs.forEach(epoch -> feed.addChange(ENTRY_INDEX, new int[] {epoch}));
    localIndex = ENTRY_INDEX - 1;
    clusterIndex = localIndex;
    callServer(
        createOwnerService(),
        channel -> {
          Iterator<OwnerEvents> watch = watchOwners(channel);
          assertEquals(List.of(), readEpochsThrough(watch, ENTRY_INDEX - 1));
          localIndex = ENTRY_INDEX;
          assertEquals(expectedEpochs, readEpochsThrough(watch, ENTRY_INDEX));
        });
  }

  @Test
  void slowTransferOfTheFullStateIncludesTheChangesAndOmitsWhatTheyReplace() throws Exception {
    int lastEpoch = SWITCH_COUNT - 1;
    onMessageEncoded =
        () -> {
          onMessageEncoded = () -> {};
          nowNanos = TimeUnit.SECONDS.toNanos(1);
          scheduler.execute(() -> {
            feed.addChange(ENTRY_INDEX + 1, new int[] {SWITCH_COUNT});
            feed.addChange(ENTRY_INDEX + 1, new int[] {SWITCH_COUNT + lastEpoch});
            localIndex = ENTRY_INDEX + 1;
          });
        };
    callServer(
        createOwnerService(/* resumeIndex= */ 0),
        channel -> {
          Iterator<OwnerEvents> watch = watchOwners(channel);
          OwnerEvents first = watch.next();
          assertTrue(first.getReset());
          assertEquals(0, first.getResumeIndex());
          List<Integer> expectedEpochs =
              new ArrayList<>(List.of(SWITCH_COUNT, SWITCH_COUNT + lastEpoch));
          IntStream.range(first.getChangedCount(), lastEpoch).forEach(expectedEpochs::add);
          assertEquals(expectedEpochs, readEpochsThrough(watch, ENTRY_INDEX + 1));
        });
  }

  @Test
  void watchThatResumesAtALaggingControllerGetsOnlyTheNewestStates() throws Exception {
    for (int epoch = 0; epoch < 3 * SWITCH_COUNT; epoch++) {
      feed.addChange(ENTRY_INDEX + epoch / SWITCH_COUNT, new int[] {epoch});
    }
    clusterIndex = ENTRY_INDEX + 2;
    callServer(
        createOwnerService(),
        channel ->
            assertEquals(
                IntStream.range(2 * SWITCH_COUNT, 3 * SWITCH_COUNT).boxed().toList(),
                readEpochsThrough(watchOwners(channel), clusterIndex)));
  }

  @Test
  void eventHasTheDelayAtItsResumeIndex() throws Exception {
    ReservationFeed reservationFeed =
        new ReservationFeed(
            scheduler,
            log,
            createTable(),
            () -> Tenants.INITIAL,
            () -> 0,
            new ReservationFeed.Encoder(
                (view, _) -> Reservation.newBuilder().setDelayUs(view.delayMicros()).build(),
                _ -> List.of()));
    for (int step = 0; step < 2; step++) {
      inventory = createInventory(20 + 10 * step, ENTRY_INDEX + step);
      listeners.forEach(listener -> listener.onInventoryChanged(inventory));
    }
    var service =
        new ReservationServiceGrpc.ReservationServiceImplBase() {
          @Override
          public void watchReservations(
              WatchReservationsRequest request, StreamObserver<ReservationEvents> observer) {
            reservationFeed.startWatch(ENTRY_INDEX - 1, observer);
          }
        };
    callServer(
        service,
        channel -> {
          Iterator<ReservationEvents> watch =
              ReservationServiceGrpc.newBlockingStub(channel)
                  .watchReservations(WatchReservationsRequest.getDefaultInstance());
          for (int step = 0; step < 2; step++) {
            ReservationEvents events = watch.next();
            assertEquals(ENTRY_INDEX + step, events.getResumeIndex());
            assertEquals(20 + 10 * step, events.getChanged(0).getDelayUs());
            localIndex = ENTRY_INDEX + 1;
          }
        });
  }

  @Test
  void watchesStopBeforeARemovalThatTheOtherClassLacksUntilTheLeasesExpire() throws Exception {
    localIndex = ENTRY_INDEX - 1;
    clusterIndex = localIndex;
    reservationVisibleLimit = localIndex;
    callServer(
        createOwnerService(),
        channel -> {
          Iterator<OwnerEvents> watch = watchOwners(channel);
          assertEquals(List.of(), readEpochsThrough(watch, ENTRY_INDEX - 1));
          long removalIndex = ENTRY_INDEX + 1;
          scheduler.execute(() -> {
            feed.addChange(ENTRY_INDEX, new int[] {1});
            feed.addChange(removalIndex, new int[] {2});
            var removal = InventoryChange.newBuilder().addRemovedSwitches(1).addRemovedLinks(0);
            inventory =
                InventoryChanges.applyChange(
                    inventory, removal.build(), removalIndex, removalIndex);
            listeners.forEach(listener -> listener.onInventoryChanged(inventory));
            localIndex = removalIndex;
            clusterIndex = removalIndex;
          });
          assertEquals(List.of(1), readEpochsThrough(watch, ENTRY_INDEX));
          CompletableFuture<List<Integer>> resumedWatch =
              CompletableFuture.supplyAsync(
                  () -> readEpochsThrough(watchOwners(channel), removalIndex),
                  Thread::startVirtualThread);
          assertThrows(TimeoutException.class, () -> resumedWatch.get(300, TimeUnit.MILLISECONDS));

          scheduler.execute(() -> timers.forEach(Runnable::run));
          assertEquals(List.of(2), readEpochsThrough(watch, removalIndex));
          assertEquals(List.of(1, 2), resumedWatch.join());
        });
  }

  /** Returns a table with one reservation, on link 0. */
  private ReservationTable createTable() {
    ReservationRecord record =
        new ReservationRecord(
            "r",
            0,
            1,
            new Demand(0, 1, 1000, null),
            16,
            ReservationRecord.Phase.ACTIVE,
            1,
            1,
            0,
            1,
            List.of(new PathVersion(1, new int[] {0}, new int[] {17}, 1)),
            0,
            0,
            1);
    ReservationIndex index = new ReservationIndex();
    index.replaceRecord(0, null, new RecordBuffer().encode(record));
    return Reflection.newProxy(
        ReservationTable.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getInventory" -> inventory;
              case "mayHaveOpenNotices" -> false;
              case "getIndex" -> index;
              case "getRecord" -> record;
              case "addListener" -> {
                listeners.add((ReservationTable.Listener) arguments[0]);
                yield null;
              }
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  private static Inventory createInventory(int delayMicros, long logIndex) {
    Inventory target =
        new Inventory(
            logIndex,
            List.of(new Inventory.Switch("a", 1, "east"), new Inventory.Switch("b", 2, "east")),
            new int[] {0, 1},
            new int[] {1, 1},
            new long[] {1000},
            new int[] {delayMicros});
    return InventoryChanges.applyChange(
        Inventory.EMPTY,
        InventoryChanges.computeChange(Inventory.EMPTY, target),
        logIndex,
        logIndex);
  }

  private BindableService createOwnerService() {
    return createOwnerService(ENTRY_INDEX - 1);
  }

  private BindableService createOwnerService(long resumeIndex) {
    return new OwnershipServiceGrpc.OwnershipServiceImplBase() {
      @Override
      public void watchOwners(WatchOwnersRequest request, StreamObserver<OwnerEvents> observer) {
        feed.startWatch(resumeIndex, observer);
      }
    };
  }

  private static void callServer(BindableService service, Consumer<ManagedChannel> caller)
      throws Exception {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try (ApiServer server =
        new ApiServer("127.0.0.1", 0, null, null, List.of(service), registry, () -> true)) {
      server.start();
      ManagedChannel channel =
          NettyChannelBuilder.forAddress("127.0.0.1", server.getPort()).usePlaintext().build();
      try {
        caller.accept(channel);
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private static Iterator<OwnerEvents> watchOwners(ManagedChannel channel) {
    return OwnershipServiceGrpc.newBlockingStub(channel)
        .watchOwners(WatchOwnersRequest.getDefaultInstance());
  }

  /** Reads through the next message with a resume index, which must be {@code expectedIndex}. */
  private static List<Integer> readEpochsThrough(Iterator<OwnerEvents> watch, long expectedIndex) {
    List<Integer> epochs = new ArrayList<>();
    OwnerEvents events;
    do {
      events = watch.next();
      assertFalse(events.getReset());
      events.getChangedList().forEach(owner -> epochs.add((int) owner.getEpoch()));
    } while (events.getResumeIndex() == 0);
    assertEquals(expectedIndex, events.getResumeIndex());
    return epochs;
  }
}
