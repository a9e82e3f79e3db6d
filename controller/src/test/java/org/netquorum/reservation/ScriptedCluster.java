package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.netquorum.api.ApiException;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.Topology;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.migration.MigratingStateMachine;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.Gate;
import org.netquorum.model.GateListener;
import org.netquorum.model.Leg;
import org.netquorum.model.LinkState;
import org.netquorum.model.ManualScheduler;
import org.netquorum.model.Member;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.StateClass;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.admission.Admission;
import org.netquorum.reservation.admission.PathSearch;
import org.netquorum.reservation.admission.ProposalChannel;
import org.netquorum.reservation.admission.RestorationSimulator;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.manager.ReservationManager;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.RequestLimits;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Heap;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Route;
import org.netquorum.reservation.wire.SnapshotHeader;
import org.netquorum.routing.PathFinders;
import org.netquorum.routing.PathResult;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WriteFence;

/**
 * Reservation managers in simulated time, over an ideal log. A test decides when proposals arrive,
 * when entries are visible, which links fail and whether ingress switches confirm.
 */
final class ScriptedCluster {

  record SentProposal(int originId, Proposal proposal) {}

  final List<Replica> replicas = new ArrayList<>();
  final List<SentProposal> withheldProposals = new ArrayList<>();
  boolean confirmsIngress = true;

  /** Whether the reachable switches confirm their part in each gate. */
  boolean reportsGates = true;

  /** Whether the leader finds paths for the losers of races. Otherwise its view is stale. */
  boolean leaderRepairs;

  /** Whether the leader has not learned of any failure, and so marks no path down. */
  boolean leaderSeesAllLinksUp;

  long visibleLimit = Long.MAX_VALUE;
  long ownershipVisibleLimit = Long.MAX_VALUE;
  long heapBytes = 8L << 30;
  final ManualScheduler scheduler = new ManualScheduler();
  final ScriptedLinks linkStates = new ScriptedLinks();
  final ScriptedLeader leader =
      new ScriptedLeader(
          scheduler,
          this::applyEntry,
          (originId, proposalId) -> replicas.get(originId - 1).shedListener.accept(proposalId));

  /** The time from the start of a search on the leader until it reads the bookings and ends. */
  long leaderSearchNanos;

  /** The time for which an origin's long search waits for its thread. */
  long longSearchDelayNanos;

  private long sequence;
  private long lastIndex;
  private final FlowCacheLag flowCacheLag;
  private final RequestLimits requestLimits;
  private int inlineTaskCount;

  /** Starts a write within {@code submit}, so that a test controls which events follow it. */
  private final Scheduler stateThread =
      new Scheduler() {
        @Override
        public long getNanos() {
          return scheduler.getNanos();
        }

        @Override
        public void execute(Runnable task) {
          if (inlineTaskCount > 0) {
            inlineTaskCount--;
            task.run();
          } else {
            scheduler.execute(task);
          }
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
          scheduler.schedule(delayNanos, task);
        }
      };

  final class Replica implements ReplicatedLog, ProposalChannel {
    final int id;
    final ReservationStateMachine state;
    final ReservationManager manager;
    final FencedWriter writer;
    boolean ready = true;
    boolean withholdsProposals;
    int readCount;
    int committedReadCount;
    private LongConsumer shedListener = _ -> {};

    Replica(int id) {
      this.id = id;
      state = new ReservationStateMachine(id, requestLimits);
      manager =
          new ReservationManager(
              this,
              this,
              state,
              stateThread,
              linkStates,
              new ReservationManager.Routing(
                  PathFinders::createUnindexed,
                  linkStates,
                  linkStates,
                  stateThread,
                  task -> scheduler.schedule(longSearchDelayNanos, task)),
              () -> flowCacheLag,
              () -> Heap.newBuilder().setSizeBytes(heapBytes).build(),
              scheduler,
              new Random(id));
      writer = new FencedWriter(manager, state, stateThread);
    }

    @Override
    public int getLocalId() {
      return id;
    }

    @Override
    public long getIncarnation() {
      return 1;
    }

    @Override
    public List<Member> getMembers() {
      return replicas.stream()
          .map(replica -> new Member(replica.id, "r", "localhost", 0, 0, 0))
          .toList();
    }

    @Override
    public int getLeaderId() {
      return 1;
    }

    @Override
    public boolean isReady() {
      return ready;
    }

    @Override
    public long getAppliedIndex() {
      return lastIndex;
    }

    @Override
    public long getAppliedTerm() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getVisibleIndex(StateClass stateClass) {
      long index = Math.min(lastIndex, visibleLimit);
      return stateClass == StateClass.OWNERSHIP ? Math.min(index, ownershipVisibleLimit) : index;
    }

    @Override
    public ReplicatedLog.Admission propose(StateClass stateClass, long[] keys, ByteString command) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void send(int targetId, Proposal proposal) {
      if (withholdsProposals) {
        withheldProposals.add(new SentProposal(id, proposal));
      } else {
        leader.receiveProposals(id, List.of(proposal));
      }
    }

    @Override
    public void setShedListener(LongConsumer listener) {
      shedListener = listener;
    }

    /** {@link ScriptedLeader} delivers no deferral notices. */
    @Override
    public void setDeferralListener(LongConsumer listener) {}

    @Override
    public void read(
        StateClass stateClass, long key, BooleanSupplier needsCommitted, ReadCallback callback) {
      readCount++;
      scheduler.execute(() -> {
        committedReadCount += needsCommitted.getAsBoolean() ? 1 : 0;
        callback.onComplete(ready);
      });
    }

    @Override
    public void runWhenVisible(StateClass stateClass, long index, Runnable action) {
      if (index <= getVisibleIndex(stateClass)) {
        action.run();
      } else {
        scheduler.schedule(1_000_000, () -> runWhenVisible(stateClass, index, action));
      }
    }

    @Override
    public void addListener(Listener listener) {}
  }

  private final class ScriptedPathSearch implements PathSearch {
    private final PathSearch search = replicas.getFirst().manager.getLeaderPathSearch();

    @Override
    public PathResult findPath(LinkBookings bookings, PathRequirement path) {
      return leaderRepairs ? search.findPath(bookings, path) : new PathResult.StaleView();
    }

    @Override
    public Route findRoute(
        LinkBookings bookings,
        PathRequirement path,
        IntPredicate hasCapacity,
        boolean isRestoration) {
      return search.findRoute(bookings, path, hasCapacity, isRestoration);
    }

    @Override
    public List<Route> findRestorationRoutes(LinkBookings bookings, ReservationRecord record) {
      return leaderRepairs ? search.findRestorationRoutes(bookings, record) : List.of();
    }

    @Override
    public RestorationSimulator.RouteSource createDetourSearch(
        Inventory base, Inventory changed, boolean isForced) {
      return search.createDetourSearch(base, changed, isForced);
    }

    @Override
    public boolean areLinksUp(int[] links) {
      return leaderSeesAllLinksUp || search.areLinksUp(links);
    }

    @Override
    public boolean isDamped(int link) {
      return search.isDamped(link);
    }

    @Override
    public int getVerifiedMtuBytes(int link) {
      return search.getVerifiedMtuBytes(link);
    }

    @Override
    public void recordSkippedSearch() {
      search.recordSkippedSearch();
    }
  }

  final Admission admission;

  /**
   * Each link is "source target capacity_mbps delay_us"; ports equal the link's position plus 1.
   */
  ScriptedCluster(String... links) {
    this(FlowCacheLag.NONE, links);
  }

  ScriptedCluster(FlowCacheLag flowCacheLag, String... links) {
    this(flowCacheLag, RequestLimits.DEFAULT, links);
  }

  ScriptedCluster(FlowCacheLag flowCacheLag, RequestLimits requestLimits, String... links) {
    this.flowCacheLag = flowCacheLag;
    this.requestLimits = requestLimits;
    for (int id = 1; id <= 3; id++) {
      replicas.add(new Replica(id));
    }
    admission =
        leader.startAdmission(
            getState(),
            new Admission.Routing(
                new ScriptedPathSearch(),
                task -> scheduler.schedule(leaderSearchNanos, task),
                linkStates));
    scheduler.repeat(10_000_000, this::confirmIngresses);
    scheduler.repeat(10_000_000, this::reportGates);
    await(loadTopology(createTopology(links)));
  }

  static Topology createTopology(String... links) {
    Topology.Builder topology = Topology.newBuilder();
    Set<String> ids = new HashSet<>();
    for (String link : links) {
      String[] fields = link.split(" ", -1);
      for (String id : List.of(fields[0], fields[1])) {
        if (ids.add(id)) {
          topology.addNodes(Node.newBuilder().setId(id).setDpid(id.hashCode()).setRegion("r"));
        }
      }
      int port = topology.getLinksCount() + 1;
      topology.addLinks(
          Link.newBuilder()
              .setSource(fields[0])
              .setTarget(fields[1])
              .setSourcePort(port)
              .setTargetPort(port)
              .setCapacityMbps(Long.parseLong(fields[2]))
              .setDelayUs(Long.parseLong(fields[3])));
    }
    return topology.build();
  }

  CompletableFuture<InventoryUpdate> loadTopology(Topology topology) {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    replicas.getFirst().manager.getInventoryLoader().loadTopology(topology, takeFence(), reply);
    return reply;
  }

  static RemoveLinkRequest createForcedRemoval(String switchId, int port) {
    return RemoveLinkRequest.newBuilder().setSwitch(switchId).setPort(port).setForce(true).build();
  }

  static RemoveSwitchRequest createForcedRemoval(String id, boolean releasesReservations) {
    return RemoveSwitchRequest.newBuilder()
        .setId(id)
        .setReleaseReservations(releasesReservations)
        .setForce(true)
        .build();
  }

  /** Removes the switch and releases its reservations. */
  CompletableFuture<InventoryUpdate> removeSwitch(String id) {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    replicas
        .getFirst()
        .manager
        .getInventoryLoader()
        .removeSwitch(createForcedRemoval(id, true), takeFence(), reply);
    return reply;
  }

  private void applyEntry(long index, ByteString body) {
    lastIndex = index;
    replicas.forEach(replica -> new MigratingStateMachine(replica.state).apply(index, body));
  }

  /** Has the leader decide {@code sent}, and commits all entries at once. */
  void commit(SentProposal sent) {
    leader.receiveProposals(sent.originId(), List.of(sent.proposal()));
    leader.commitAllEntries();
  }

  /** Commits {@code proposal} of a controller that is not one of the replicas. */
  void commit(Proposal.Builder proposal) {
    commit(new SentProposal(replicas.size() + 1, proposal.build()));
  }

  /** Commits {@code request} with a new request id and the current inventory revision. */
  void commit(Request.Builder request) {
    request
        .setRequestId(- ++sequence)
        .setInventoryRevision(getState().getInventory().getRevision());
    commit(Proposal.newBuilder().setSmallestHeapBytes(heapBytes).setRequest(request));
  }

  private void confirmIngresses() {
    if (!confirmsIngress) {
      return;
    }
    for (ReservationRecord record : getState().copyRecords().toList()) {
      for (Leg leg : record.legs()) {
        replicas
            .getLast()
            .manager
            .getInstallListener()
            .onIngressConfirmed(record.slot(), leg.role(), record.revision());
      }
    }
  }

  private void reportGates() {
    if (!reportsGates) {
      return;
    }
    for (Gate gate : getState().getGates().listGates()) {
      if (!linkStates.unreachableSwitches.contains(
          getState().getInventory().getTarget(gate.link()))) {
        reportGate(gate, gate.needsRule() ? Gate.State.CLOSED : Gate.State.OPEN);
      }
      if (!linkStates.unreachableSwitches.contains(
          getState().getInventory().getSource(gate.link()))) {
        reportGate(gate, Gate.State.OPENING);
      }
    }
  }

  void reportGate(Gate gate, Gate.State reachedState) {
    replicas
        .getLast()
        .manager
        .getGateListener()
        .onGateReported(new GateListener.Report(gate.link(), gate.number(), reachedState));
  }

  void setReachable(String switchId, boolean isReachable) {
    int switchIndex = getState().getInventory().findSwitch(switchId);
    if (isReachable) {
      linkStates.unreachableSwitches.remove(switchIndex);
    } else {
      linkStates.unreachableSwitches.add(switchIndex);
    }
  }

  /** Sets the smallest heap that leaves at least {@code freeBytes} for new reservations. */
  void limitHeap(long freeBytes) {
    heapBytes = 0;
    for (long step = 1L << 32; step > 0; step /= 2) {
      if (new MemoryBudget(heapBytes + step - 1).computeFreeBytes(getState().getState())
          < freeBytes) {
        heapBytes += step;
      }
    }
  }

  long sumCounter(ReservationCounters.Counter counter) {
    return replicas.stream()
        .mapToLong(replica -> replica.manager.getCounters().getCount(counter))
        .sum();
  }

  ReservationStateMachine getState() {
    return replicas.getFirst().state;
  }

  CompletableFuture<Optional<ReservationView>> submit(
      int controllerId,
      Request.Kind kind,
      String id,
      long requestId,
      long bandwidthMbps,
      WriteRequest.Endpoints endpoints) {
    return submit(controllerId, kind, id, requestId, 0, bandwidthMbps, endpoints);
  }

  CompletableFuture<Optional<ReservationView>> submit(
      int controllerId,
      Request.Kind kind,
      String id,
      long requestId,
      long retryAgeMillis,
      long bandwidthMbps,
      WriteRequest.Endpoints endpoints) {
    long nonzeroId = requestId == 0 ? ++sequence + 1000 : requestId;
    return submit(
        controllerId,
        isCancelled ->
            new WriteRequest(
                kind,
                id,
                nonzeroId,
                retryAgeMillis,
                bandwidthMbps,
                endpoints,
                0,
                0,
                true,
                isCancelled));
  }

  /** Submits a resize, or a release if {@code bandwidthMbps} is 0. */
  CompletableFuture<Optional<ReservationView>> submitConditional(
      String id, long bandwidthMbps, long expectedRevision, long cancelRequestId) {
    Request.Kind kind = bandwidthMbps == 0 ? Request.Kind.RELEASE : Request.Kind.RESIZE;
    long requestId = ++sequence + 1000;
    return submit(
        2,
        isCancelled ->
            new WriteRequest(
                kind,
                id,
                requestId,
                0,
                bandwidthMbps,
                null,
                expectedRevision,
                cancelRequestId,
                true,
                isCancelled));
  }

  private CompletableFuture<Optional<ReservationView>> submit(
      int controllerId, Function<BooleanSupplier, WriteRequest> createRequest) {
    CompletableFuture<Optional<ReservationView>> reply = new CompletableFuture<>();
    // One task of the search pool, and one of the state thread.
    inlineTaskCount = 2;
    try {
      replicas
          .get(controllerId - 1)
          .writer
          .submitWrite(createRequest.apply(reply::isCancelled), reply);
    } finally {
      inlineTaskCount = 0;
    }
    return reply;
  }

  WriteFence takeFence() {
    return replicas.getFirst().writer.takeFence();
  }

  /** Makes the next write at the controller one that is sent now, and then abandoned. */
  void delayNextWrite(int controllerId) {
    FencedWriter writer = replicas.get(controllerId - 1).writer;
    writer.delayedFence = writer.takeFence();
  }

  /** Continues at cluster version 4, as after an upgrade that is not finalized. */
  void useFirstVersion() throws IOException {
    leader.endLeadership();
    leader.commitAllEntries();
    reloadSnapshots(SnapshotHeader.Builder::clearClusterVersion);
    leader.startLeadership();
  }

  void finalizeUpgrade() {
    admission.setCommittedVersion(VersionRange.SUPPORTED::max);
  }

  /** Replaces the state of each replica with a snapshot of it. */
  void reloadSnapshots() throws IOException {
    reloadSnapshots(_ -> {});
  }

  void reloadSnapshots(Consumer<SnapshotHeader.Builder> editHeader) throws IOException {
    for (Replica replica : replicas) {
      ByteString.Output output = ByteString.newOutput();
      replica.state.captureSnapshot().writeTo(output);
      InputStream input = output.toByteString().newInput();
      output.reset();
      SnapshotHeader.Builder header = SnapshotHeader.parseDelimitedFrom(input).toBuilder();
      editHeader.accept(header);
      header.build().writeDelimitedTo(output);
      input.transferTo(output);
      replica.state.readSnapshot(output.toByteString().newInput()).run();
    }
  }

  CompletableFuture<Optional<ReservationView>> reserve(
      int controllerId, String id, String source, String destination, long bandwidthMbps) {
    return submit(
        controllerId,
        Request.Kind.RESERVE,
        id,
        0,
        bandwidthMbps,
        new WriteRequest.Endpoints(source, destination, 1000, null));
  }

  CompletableFuture<Optional<ReservationView>> resize(String id, long bandwidthMbps) {
    return submit(2, Request.Kind.RESIZE, id, 0, bandwidthMbps, null);
  }

  CompletableFuture<Optional<ReservationView>> release(String id) {
    return submit(2, Request.Kind.RELEASE, id, 0, 0, null);
  }

  <T> T await(CompletableFuture<T> reply) {
    for (int millis = 0; millis < 20_000 && !reply.isDone(); millis++) {
      advanceMillis(1);
    }
    if (reply.isCompletedExceptionally()) {
      throw (RuntimeException) reply.exceptionNow();
    }
    return reply.resultNow();
  }

  ApiException assertRefused(Reason expected, CompletableFuture<?> reply) {
    ApiException error = assertThrows(ApiException.class, () -> await(reply));
    assertEquals(expected, error.getReason(), error.getMessage());
    return error;
  }

  void advanceMillis(long millis) {
    scheduler.advanceMillis(millis);
  }

  /** Advances the clock without running any task. */
  void pauseMillis(long millis) {
    scheduler.skipMillis(millis);
  }

  void suspectController(int controllerId) {
    linkStates.suspectController(controllerId);
  }

  /** Makes every {@code lookupCount} lookups of link states take 1 ms. */
  void setLookupsPerMillisecond(int lookupCount) {
    long[] count = {0};
    linkStates.lookupListener = () -> pauseMillis(++count[0] % lookupCount == 0 ? 1 : 0);
  }

  void setViewLate(boolean late) {
    linkStates.setLate(late);
  }

  void setLinkState(int linkIndex, LinkState state) {
    linkStates.setLinkState(linkIndex, state);
  }

  /** Returns the bandwidth booked from source to target on the link with this index. */
  long getBookedMbps(int linkIndex) {
    return getState().getBookings().getBookedMbps(2 * linkIndex);
  }
}
