package org.netquorum.view;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.api.ViewRequest;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.Member;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.model.SwitchObserver;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.view.feed.FeedExchange;
import org.netquorum.view.feed.FeedRepair;
import org.netquorum.view.feed.FeedStore;
import org.netquorum.view.feed.QuorumReader;
import org.netquorum.view.feed.QuorumWriter;
import org.netquorum.view.feed.SwitchTable;
import org.netquorum.view.feed.TopologyTable;
import org.netquorum.view.load.LoadPoller;
import org.netquorum.view.load.LoadReader;
import org.netquorum.view.load.LoadReplica;
import org.netquorum.view.load.LoadSnapshot;
import org.netquorum.view.peer.Peers;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.publisher.FeedPublisher;
import org.netquorum.view.read.ReadAdmission;
import org.netquorum.view.read.ReadWaiters;
import org.netquorum.view.read.ReplicatedState;
import org.netquorum.view.read.SessionGate;
import org.netquorum.view.read.SessionToken;
import org.netquorum.view.read.StateVerifier;
import org.netquorum.view.read.ViewRead;
import org.netquorum.view.topology.LinkEvaluator;
import org.netquorum.view.topology.TopologyReader;
import org.netquorum.view.topology.TopologyReader.RetryMode;
import org.netquorum.view.topology.TopologySnapshot;
import org.netquorum.view.wire.LoadReply;
import org.netquorum.view.wire.LoadRequest;
import org.netquorum.view.wire.ViewMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This controller's replica of the topology and load classes. It runs on the switch thread; all
 * public methods are callable from any thread.
 */
public final class NetworkView implements WeakQuorums {
  /** The age beyond which a report is stale. */
  public static final long MAX_AGE_NANOS = ViewClock.MAX_AGE_NANOS;

  /** The first change is sent at once, and later ones at most this often. */
  private static final long FLUSH_SPACING_NANOS = 8 * ViewClock.MILLISECOND_NANOS;

  private static final int MAX_PROBE_EXTENSION_MILLIS = 140;
  private static final long REFUSAL_LOG_PERIOD_NANOS = 5000 * ViewClock.MILLISECOND_NANOS;
  private static final Logger LOG = LoggerFactory.getLogger(NetworkView.class);

  private final Scheduler scheduler;
  private final ReplicatedState state;
  private final ViewClock clock;
  private final Peers peers;
  private final TopologyTable table;
  private final SwitchTable switchTable;
  private final FeedStore store;
  private final FeedPublisher publisher;
  private final FeedExchange exchange;
  private final QuorumWriter quorumWriter;
  private final QuorumReader quorumReader;
  private final FeedRepair repair;
  private final ReadWaiters waiters;
  private final StateVerifier verifier;
  private final SessionGate gate;
  private final TopologyReader topologyReader;
  private final LoadReplica loadReplica;
  private final LoadReader loadReader;
  private final ReadAdmission admission;
  private final Semaphore readPermits = new Semaphore(ViewRead.MAX_PENDING_COUNT);
  private int topologyReadQuorum = 1;
  private long refusalLoggedNanos = ViewClock.NEVER;
  private boolean flushPending;
  private long flushedNanos = ViewClock.NEVER;
  private volatile long portEventCount;
  private volatile long unacknowledgedCount;
  private volatile long localWatermarkNanos = ViewClock.NEVER;

  /** {@code statisticsRequester} asks an owned switch, by index, for its port statistics. */
  public NetworkView(
      Member localMember,
      Supplier<List<Member>> members,
      ReplicatedState state,
      PeerHealth health,
      PeerChannel channel,
      Scheduler scheduler,
      RandomGenerator random,
      IntConsumer statisticsRequester) {
    this.scheduler = scheduler;
    this.state = state;
    clock = new ViewClock(scheduler);
    peers = new Peers(localMember, members, health, channel, clock, random);
    table = new TopologyTable(clock);
    switchTable = new SwitchTable(table);
    store = new FeedStore(peers, clock, table, switchTable);
    LoadPoller poller = new LoadPoller(clock, statisticsRequester);
    publisher = new FeedPublisher(clock, store, table, poller, this::requestFlush);
    exchange = new FeedExchange(peers, clock, store);
    quorumWriter = new QuorumWriter(peers, clock, store);
    quorumReader = new QuorumReader(peers, clock, store);
    repair = new FeedRepair(peers, clock, store, quorumReader);
    waiters = new ReadWaiters(clock);
    verifier = new StateVerifier(state, peers, clock, scheduler, waiters);
    gate = new SessionGate(clock, store, table, waiters);
    admission = new ReadAdmission(clock, gate, verifier, waiters, this::refreshInventory);
    topologyReader =
        new TopologyReader(
            peers,
            clock,
            store,
            table,
            gate,
            quorumReader,
            new LinkEvaluator(clock, table, state, verifier),
            waiters);
    loadReplica = new LoadReplica(peers, clock, store.getLocalFeed(), poller);
    loadReader =
        new LoadReader(peers, clock, table, gate, topologyReader.getFreshnessGate(), loadReplica);
    channel.setReceiver(this::receiveMessage);
  }

  public void start() {
    scheduler.execute(() -> scheduler.repeat(ViewClock.TICK_NANOS, this::runTick));
  }

  /** Returns the observer that southbound calls on the switch thread. */
  public SwitchObserver getObserver() {
    return publisher;
  }

  public Inventory getInventory() {
    return state.getInventory();
  }

  public LinkStateTable getLinkStates() {
    return table;
  }

  public SwitchStateTable getSwitchStates() {
    return switchTable;
  }

  /** {@code listener} gets, on the switch thread, each switch whose ports or conditions change. */
  public void setDetailListener(IntConsumer listener) {
    switchTable.setDetailListener(listener);
  }

  /** Returns the number of links that are neither stale nor unreachable. */
  public int getFreshLinkCount() {
    return table.getFreshLinkCount();
  }

  /** Returns the number of fresh links that await the return of a probe. */
  public int getPendingLinkCount() {
    return table.getPendingLinkCount();
  }

  @Override
  public double getAgeMillis() {
    return table.getAgeNanos() / 1e6;
  }

  /** Returns the age of this controller's own feed, which also grows while its thread is late. */
  public long getLocalFeedAgeNanos() {
    return clock.getAgeNanos(localWatermarkNanos);
  }

  @Override
  public long getPortEventCount() {
    return portEventCount;
  }

  /** Returns the number of this controller's topology changes that fewer than W replicas hold. */
  public long getUnacknowledgedCount() {
    return unacknowledgedCount;
  }

  @Override
  public void setQuorum(StateClass stateClass, QuorumSize size) {
    scheduler.execute(() -> {
      if (stateClass == StateClass.TOPOLOGY) {
        quorumWriter.setWriteQuorum(size.write());
        topologyReadQuorum = size.read();
      } else {
        store.getLocalFeed().loadWriteQuorum = size.write();
        store.advanceLocalSequence();
        loadReader.setReadQuorum(size.read());
      }
    });
  }

  /** Reads R replicas. The future completes on the switch thread, so encode the reply elsewhere. */
  public CompletableFuture<TopologySnapshot> readTopology(ViewRequest request) {
    return startRead(
        request,
        false,
        read ->
            topologyReader.readTopology(
                read, topologyReadQuorum, RetryMode.CONSULT_OWNERS_AND_WAIT));
  }

  /**
   * As {@link #readTopology}, with R = 1 and no wait for late switches; for watches. With {@code
   * allowsMissingScope}, a scope that is not in the inventory is empty instead of NOT_FOUND.
   */
  public CompletableFuture<TopologySnapshot> readLocalTopology(
      ViewRequest request, boolean allowsMissingScope) {
    return startRead(
        request,
        allowsMissingScope,
        read -> topologyReader.readTopology(read, 1, RetryMode.CONSULT_OWNERS));
  }

  /** The future completes on the switch thread, so encode the reply elsewhere. */
  public CompletableFuture<LoadSnapshot> readLoad(ViewRequest request) {
    return startRead(request, false, loadReader::readLoad);
  }

  private <T> CompletableFuture<T> startRead(
      ViewRequest request, boolean allowsMissingScope, Consumer<ViewRead<T>> reader) {
    SessionToken token;
    try {
      token = SessionToken.parse(request.getSessionToken(), state.getClusterId());
    } catch (ApiException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    if (!readPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new ApiException(
              Reason.OVERLOADED,
              ViewRead.MAX_PENDING_COUNT + " view reads are already in progress"));
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    result.whenComplete((_, failure) -> {
      readPermits.release();
      if (failure instanceof ApiException refusal && refusal.getReason() == Reason.STALE_VIEW) {
        scheduler.execute(() -> logRefusal(refusal));
      }
    });
    scheduler.execute(() -> {
      refreshInventory();
      admission.admitRead(request, allowsMissingScope, token, result, reader);
    });
    return result;
  }

  private void logRefusal(ApiException refusal) {
    if (clock.getNanos() - refusalLoggedNanos >= REFUSAL_LOG_PERIOD_NANOS) {
      refusalLoggedNanos = clock.getNanos();
      LOG.info("Refused a view read: {}", refusal.getMessage());
    }
  }

  /**
   * Lengthens the time between the probes of an idle switch. The maximum saves about half of the
   * CPU time of an idle controller. The default is 0, because the view becomes older by as much.
   * Use it where many controllers and their emulated switches share one machine
   * (journal/host-load.md).
   */
  public void setProbeExtensionMillis(int extensionMillis) {
    if (extensionMillis < 0 || extensionMillis > MAX_PROBE_EXTENSION_MILLIS) {
      throw new IllegalArgumentException(
          "probeExtensionMillis %d must be in the range 0 to %d"
              .formatted(extensionMillis, MAX_PROBE_EXTENSION_MILLIS));
    }
    publisher.setProbeExtensionNanos(extensionMillis * ViewClock.MILLISECOND_NANOS);
  }

  private Inventory refreshInventory() {
    Inventory inventory = state.getInventory();
    Inventory previous = table.getInventory();
    if (inventory.getRevision() > previous.getRevision()) {
      table.setInventory(inventory);
      if (!inventory.sharesGraph(previous)) {
        publisher.onInventoryChanged(previous);
      }
    }
    return table.getInventory();
  }

  private void runTick() {
    clock.advanceTick();
    peers.refreshMembers();
    peers.getChannel().expireTransfers();
    refreshInventory();
    publisher.onTick();
    publisher.advanceWatermark();
    store.expireFeeds();
    table.getRecentFailures().removeExpired();
    verifier.onTick();
    exchange.sendHeartbeats(FLUSH_SPACING_NANOS);
    quorumWriter.onTick();
    quorumReader.onTick();
    repair.onTick();
    waiters.checkConditions();
    topologyReader.onTick();
    loadReplica.onTick();
    loadReader.onTick();
    portEventCount = table.getPortEventCount();
    localWatermarkNanos = store.getLocalFeed().lastVerifiedNanos;
    unacknowledgedCount = quorumWriter.getUnacknowledgedCount();
  }

  private void requestFlush() {
    if (flushPending) {
      return;
    }
    flushPending = true;
    long delayNanos = flushedNanos + FLUSH_SPACING_NANOS - clock.getNanos();

    if (delayNanos > 0) {
      scheduler.schedule(delayNanos, this::flushChanges);
    } else {
      scheduler.execute(this::flushChanges);
    }
  }

  private void flushChanges() {
    publisher.publishPendingReports();
    flushPending = false;
    if (exchange.sendChanges()) {
      flushedNanos = clock.getNanos();
    }
    quorumWriter.sendWrites();
  }

  private void receiveMessage(int senderId, byte[] bytes) throws IOException {
    ViewMessage message = peers.getChannel().receiveMessage(senderId, bytes);
    if (message == null) {
      return;
    }
    long echoNanos = peers.recordReceipt(senderId, message);
    long previousReportCount = store.getReportCount();
    exchange.receiveFeeds(senderId, message, echoNanos);
    switch (message.getRequestCase()) {
      case PING -> peers.send(senderId, ViewMessage.newBuilder());
      case WRITE -> quorumWriter.acknowledgeWrite(senderId, message.getStream());
      case WRITE_ACKNOWLEDGEMENT ->
          quorumWriter.receiveAcknowledgement(senderId, message.getWriteAcknowledgement());
      case READ_ROUND -> quorumReader.answerRequest(senderId, message);
      case READ_ROUND_REPLY -> {
        // Without a current echo, the reply answers a request of an earlier process.
        if (echoNanos != ViewClock.NEVER) {
          quorumReader.receiveReply(senderId, message.getReadRoundReply());
          repair.receiveReply(senderId);
        }
      }
      case LOAD_REQUEST -> answerLoadRequest(senderId, message.getLoadRequest());
      case LOAD_REPLY ->
          loadReader.receiveReply(
              message.getLoadReply().getRequestId(), message.getLoadReply().getUpdate(), echoNanos);
      case LOAD_INTEREST -> loadReplica.receiveInterest(senderId, message.getLoadInterest());
      case LOAD_UPDATE -> loadReplica.applyUpdate(message.getLoadUpdate(), echoNanos);
      case FRAGMENT, FRAGMENT_ACKNOWLEDGEMENT -> throw new IOException("fragments are nested");
      case REQUEST_NOT_SET -> {}
    }
    if (store.getReportCount() != previousReportCount) {
      if (exchange.isRelaying()) {
        requestFlush();
      }
      waiters.checkConditions();
    }
  }

  private void answerLoadRequest(int senderId, LoadRequest request) {
    loadReplica.answerRequest(
        request,
        (update, _) ->
            peers.send(
                senderId,
                ViewMessage.newBuilder()
                    .setLoadReply(
                        LoadReply.newBuilder()
                            .setRequestId(request.getRequestId())
                            .setUpdate(update))));
  }
}
