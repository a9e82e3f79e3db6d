package org.netquorum.reservation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.StateMachine;
import org.netquorum.consensus.simulation.RegisterWorkload;
import org.netquorum.consensus.simulation.SimulatedController;
import org.netquorum.consensus.simulation.Workload;
import org.netquorum.migration.MigratingStateMachine;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.Grant;
import org.netquorum.model.LegRole;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.StateClass;
import org.netquorum.reservation.TruthfulReplies.Write;
import org.netquorum.reservation.admission.Admission;
import org.netquorum.reservation.admission.ProposalExchange;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.manager.ReservationManager;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Heap;
import org.netquorum.reservation.wire.Request;
import org.netquorum.routing.PathFinders;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.Scheduler;

/**
 * Runs the real reservation classes on the simulated log, with retries, link failures and inventory
 * changes.
 */
final class ReservationWorkload implements Workload {
  private static final int SWITCH_COUNT = 6;
  private static final int LINK_COUNT = 2 * SWITCH_COUNT;
  private static final Set<Reason> TRANSIENT_REASONS =
      Set.of(Reason.NO_QUORUM, Reason.OVERLOADED, Reason.STALE_VIEW);

  private final RegisterWorkload ownershipWorkload = new RegisterWorkload();
  private final EqualReplicas equalReplicas = new EqualReplicas();
  private final TruthfulReplies replies = new TruthfulReplies();
  private final ScriptedLinks links = new ScriptedLinks();
  private final Map<SimulatedController, ReservationManager> managers = new HashMap<>();
  private final Map<ReservationManager, FencedWriter> writers = new HashMap<>();
  private final Map<SimulatedController, PeerChannel.Receiver> proposalReceivers = new HashMap<>();
  private final Set<Write> startedWrites = new HashSet<>();
  private final List<String> unreleasedIds = new ArrayList<>();
  private final List<WriteRequest> unknownRequests = new ArrayList<>();
  private final Map<Reason, Integer> errorCounts = new EnumMap<>(Reason.class);
  private boolean hasInventory;
  private int acknowledgedCount;

  int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  int getErrorCount(Reason reason) {
    return errorCounts.getOrDefault(reason, 0);
  }

  @Override
  public List<StateMachine> createStateMachines(SimulatedController controller) {
    // This sets a block producer, which admission then replaces.
    StateMachine ownershipState = ownershipWorkload.createStateMachines(controller).getLast();
    ReservationStateMachine state = new ReservationStateMachine(controller.getId());
    state.addListener(replies);
    Scheduler thread = controller.getStateThread();
    Executor pool = task -> thread.schedule(500_000, task);
    ReplicatedLog log = controller.getLog();
    Scheduler admissionThread = controller.getAdmissionThread();
    ProposalExchange proposals =
        new ProposalExchange(
            controller.getId(),
            log::getIncarnation,
            controller.getLog()::getBatchIntervalNanos,
            thread,
            admissionThread,
            createProposalChannel(controller));
    ReservationManager manager =
        new ReservationManager(
            log,
            proposals,
            state,
            thread,
            links,
            new ReservationManager.Routing(PathFinders::createUnindexed, links, links, pool, pool),
            () -> FlowCacheLag.NONE,
            () -> Heap.newBuilder().setSizeBytes(8L << 30).build(),
            pool,
            new SplittableRandom(log.getIncarnation()));
    managers.put(controller, manager);
    writers.put(manager, new FencedWriter(manager, state, thread));
    new Admission(
            admissionThread,
            () -> Instant.EPOCH,
            controller.getBlockLog(),
            proposals,
            new MigratingStateMachine(state),
            new Admission.Routing(manager.getLeaderPathSearch(), pool, links))
        .start();
    thread.repeat(150_000_000, () -> confirmIngresses(log, state, manager));
    return List.of(addChecks(state), ownershipState);
  }

  private PeerChannel createProposalChannel(SimulatedController controller) {
    return new PeerChannel() {
      @Override
      public void send(int receiverId, byte[] message) {
        controller.sendOtherMessage(
            receiverId, target -> deliverProposals(controller.getId(), target, message));
      }

      @Override
      public void setReceiver(Receiver receiver) {
        proposalReceivers.put(controller, receiver);
      }
    };
  }

  private void deliverProposals(int senderId, SimulatedController target, byte[] message) {
    target
        .getAdmissionThread()
        .execute(() -> {
          try {
            proposalReceivers.get(target).receive(senderId, message);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  @Override
  public List<StateMachine.Snapshot> createInitialStates() {
    return List.of(
        new ReservationStateMachine(1).captureSnapshot(),
        ownershipWorkload.createInitialStates().getLast());
  }

  private static void confirmIngresses(
      ReplicatedLog log, ReservationStateMachine state, ReservationManager manager) {
    for (int switchIndex = 0; switchIndex < state.getInventory().getSwitchCount(); switchIndex++) {
      manager.getLostLabelListener().onLostLabelsListed(switchIndex, new int[0]);
    }
    for (ReservationRecord record : state.copyRecords().toList()) {
      if (!record.isConfirmed()
          && record.modifiedIndex() <= log.getVisibleIndex(StateClass.RESERVATION)) {
        manager
            .getInstallListener()
            .onIngressConfirmed(record.slot(), LegRole.FORWARD_PRIMARY, record.revision());
      }
    }
  }

  private StateMachine addChecks(ReservationStateMachine state) {
    return new StateMachine() {
      @Override
      public void apply(long index, ByteString command) {
        state.apply(index, command);
        equalReplicas.check(index, state);
        new ExactBookings().check(state);
      }

      @Override
      public void skipLostIdentifiers(long index, long timeMicros) {
        state.skipLostIdentifiers(index, timeMicros);
        equalReplicas.check(index, state);
        new ExactBookings().check(state);
      }

      @Override
      public Snapshot captureSnapshot() {
        return state.captureSnapshot();
      }

      @Override
      public Runnable readSnapshot(InputStream input) throws IOException {
        return state.readSnapshot(input);
      }
    };
  }

  @Override
  public void startOperation(SimulatedController controller, RandomGenerator random) {
    ReservationManager manager = managers.get(controller);
    int percentile = random.nextInt(100);
    if (percentile < (hasInventory ? 2 : 50)) {
      loadTopology(manager, random);
    } else if (percentile < 8) {
      List<LinkState> states = List.of(LinkState.DOWN, LinkState.STALE, LinkState.UNREACHABLE);
      links.setLinkState(
          random.nextInt(LINK_COUNT),
          random.nextInt(4) > 0 ? LinkState.UP : states.get(random.nextInt(states.size())));
    } else if (percentile < 20 && !unknownRequests.isEmpty()) {
      submitRequest(manager, unknownRequests.remove(random.nextInt(unknownRequests.size())), true);
    } else if (percentile < 45 || unreleasedIds.size() < 10) {
      String id = "r" + startedWrites.size();
      unreleasedIds.add(id);
      startWrite(manager, new Write(Request.Kind.RESERVE, id, random.nextInt(1, 200)), random);
    } else if (percentile < 60) {
      String id = unreleasedIds.remove(random.nextInt(unreleasedIds.size()));
      startWrite(manager, new Write(Request.Kind.RELEASE, id, 0), random);
    } else {
      String id = unreleasedIds.get(random.nextInt(unreleasedIds.size()));
      if (percentile < 80) {
        // The range excludes the initial bandwidths, so that every resize changes the record.
        startWrite(manager, new Write(Request.Kind.RESIZE, id, random.nextInt(200, 500)), random);
      } else {
        startRead(manager, id);
      }
    }
  }

  @Override
  public BooleanSupplier startFinalOperations(SimulatedController controller) {
    ReservationManager manager = managers.get(controller);
    List<BooleanSupplier> results = new ArrayList<>();
    replies.listAcknowledgedIds().forEach(id -> results.add(startRead(manager, id)));
    CompletableFuture<InventoryUpdate> load = loadTopology(manager, new SplittableRandom(0));
    results.add(() ->
        load.state() == CompletableFuture.State.SUCCESS || getReason(load) == Reason.NO_CAPACITY);
    return () -> results.stream().allMatch(BooleanSupplier::getAsBoolean);
  }

  private CompletableFuture<InventoryUpdate> loadTopology(
      ReservationManager manager, RandomGenerator random) {
    Topology topology =
        ScriptedCluster.createTopology(
            IntStream.range(0, LINK_COUNT)
                .mapToObj(index ->
                    "s%d s%d %d %d"
                        .formatted(
                            index % SWITCH_COUNT,
                            (index + 1 + index / SWITCH_COUNT) % SWITCH_COUNT,
                            random.nextInt(450, 600),
                            random.nextInt(1, 20)))
                .toArray(String[]::new));
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    reply.thenRun(() -> hasInventory = true);
    manager
        .getInventoryLoader()
        .loadTopology(
            topology.toBuilder().setForce(true).build(), writers.get(manager).takeFence(), reply);
    return reply;
  }

  private void startWrite(ReservationManager manager, Write write, RandomGenerator random) {
    int source = random.nextInt(SWITCH_COUNT);
    int destination = (source + random.nextInt(1, SWITCH_COUNT)) % SWITCH_COUNT;
    var endpoints =
        new WriteRequest.Endpoints("s" + source, "s" + destination, random.nextInt(15, 100), null);
    if (startedWrites.add(write)) {
      submitRequest(
          manager,
          new WriteRequest(
              write.kind(),
              write.id(),
              startedWrites.size(),
              0,
              write.bandwidthMbps(),
              write.kind() == Request.Kind.RESERVE ? endpoints : null,
              0,
              0,
              random.nextBoolean(),
              () -> false),
          false);
    }
  }

  private void submitRequest(ReservationManager manager, WriteRequest request, boolean isRetry) {
    Write write = new Write(request.kind(), request.id(), request.bandwidthMbps());
    // A caller may retry at any time, also while its first attempt is in progress.
    boolean retriesEarly = !isRetry && request.requestId() % 4 == 0;
    if (retriesEarly) {
      unknownRequests.add(request);
    }
    writers
        .get(manager)
        .submitWrite(
            request,
            createReply(reply -> {
              Reason reason = getReason(reply);
              if (reason == null) {
                acknowledgedCount++;
                replies.recordAcknowledgement(write);
                return;
              }
              errorCounts.merge(reason, 1, Integer::sum);
              boolean isLogged =
                  !TRANSIENT_REASONS.contains(reason) && reason != Reason.INVALID_ARGUMENT;
              if (reason == Reason.OUTCOME_UNKNOWN || (!isLogged && (isRetry || retriesEarly))) {
                unknownRequests.add(request);
              } else if (reply.exceptionNow().getMessage().contains("has since been released")) {
                replies.recordAcknowledgement(write);
                replies.recordAcknowledgement(new Write(Request.Kind.RELEASE, request.id(), 0));
              } else {
                replies.recordRefusal(write);
              }
            }));
  }

  /** Returns whether the read has got an answer. */
  private BooleanSupplier startRead(ReservationManager manager, String id) {
    Consumer<ReservationRecord> check = replies.beginRead(id);
    boolean[] isAnswered = {false};
    manager
        .getReader()
        .getReservation(
            id,
            Grant.UNRESTRICTED,
            createReply(reply -> {
              Reason reason = getReason(reply);
              isAnswered[0] = reason == null || reason == Reason.NOT_FOUND;
              if (isAnswered[0]) {
                check.accept(reason == null ? reply.resultNow().record() : null);
              }
            }));
    return () -> isAnswered[0];
  }

  private static Reason getReason(CompletableFuture<?> reply) {
    return reply.isCompletedExceptionally()
        ? ((ApiException) reply.exceptionNow()).getReason()
        : null;
  }

  /** Unlike {@code whenComplete}, this lets a violation in {@code onReply} end the simulation. */
  private static <T> CompletableFuture<T> createReply(Consumer<CompletableFuture<T>> onReply) {
    return new CompletableFuture<>() {
      @Override
      public boolean complete(T value) {
        return notifyIf(super.complete(value));
      }

      @Override
      public boolean completeExceptionally(Throwable error) {
        return notifyIf(super.completeExceptionally(error));
      }

      private boolean notifyIf(boolean isCompletedNow) {
        if (isCompletedNow) {
          onReply.accept(this);
        }
        return isCompletedNow;
      }
    };
  }
}
