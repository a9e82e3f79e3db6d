package org.netquorum.view.topology;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.netquorum.api.LinkStatus;
import org.netquorum.model.PortState;
import org.netquorum.view.feed.Feed;
import org.netquorum.view.feed.FeedStore;
import org.netquorum.view.feed.PortFlags;
import org.netquorum.view.feed.QuorumReader;
import org.netquorum.view.feed.TopologyTable;
import org.netquorum.view.peer.Peers;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.read.ReadWaiters;
import org.netquorum.view.read.ReplyLabel;
import org.netquorum.view.read.SessionGate;
import org.netquorum.view.read.ViewRead;
import org.netquorum.view.read.ViewScope;

/** Reads the topology from R replicas, and from the owners themselves if the relays are late. */
public final class TopologyReader {
  private static final int MAX_CONSULTED_OWNERS = 12;

  /** What a read may still do if its scope is late. */
  public enum RetryMode {
    CONSULT_OWNERS_AND_WAIT,
    CONSULT_OWNERS,
    WAIT,
    NONE
  }

  /** The feeds that hold the fresh reports of a scope, and the oldest confirmation among those. */
  private record Sources(List<Feed> feeds, long lastVerifiedNanos) {}

  private final Peers peers;
  private final ViewClock clock;
  private final FeedStore store;
  private final TopologyTable table;
  private final SessionGate gate;
  private final QuorumReader quorumReader;
  private final LinkEvaluator evaluator;
  private final ReadWaiters waiters;
  private final ReadBudget budget = new ReadBudget();
  private final FreshnessGate freshnessGate;

  public TopologyReader(
      Peers peers,
      ViewClock clock,
      FeedStore store,
      TopologyTable table,
      SessionGate gate,
      QuorumReader quorumReader,
      LinkEvaluator evaluator,
      ReadWaiters waiters) {
    this.peers = peers;
    this.clock = clock;
    this.store = store;
    this.table = table;
    this.gate = gate;
    this.quorumReader = quorumReader;
    this.evaluator = evaluator;
    this.waiters = waiters;
    freshnessGate = new FreshnessGate(peers, clock, table, budget);
  }

  public FreshnessGate getFreshnessGate() {
    return freshnessGate;
  }

  public void onTick() {
    budget.refill();
    freshnessGate.onTick();
    budget.runDeferredReads();
  }

  public void readTopology(ViewRead<TopologySnapshot> read, int readQuorum, RetryMode retryMode) {
    quorumReader.queryPeers(
        peers.findNearestPeers(readQuorum - 1), () -> resumeRead(read, clock.getTick(), retryMode));
  }

  /** Checks the token again, since an owner can change during any wait. */
  private void resumeRead(ViewRead<TopologySnapshot> read, long startTick, RetryMode retryMode) {
    gate.runWhenSatisfied(read.token(), () -> completeRead(read, startTick, retryMode));
  }

  private void retryRead(ViewRead<TopologySnapshot> read, long startTick, RetryMode retryMode) {
    if (retryMode == RetryMode.WAIT) {
      freshnessGate.runWhenRecent(read.scope(), () -> resumeRead(read, startTick, retryMode));
    } else {
      resumeRead(read, startTick, retryMode);
    }
  }

  private void completeRead(ViewRead<TopologySnapshot> read, long startTick, RetryMode retryMode) {
    ViewScope scope = read.scope();
    if (!budget.isAvailable(scope)) {
      budget.deferRead(() -> resumeRead(read, startTick, retryMode));
      return;
    }
    budget.chargeRead(scope);
    store.expireFeeds();
    int[] links = scope.links();
    byte[] codes = new byte[links.length];
    BitSet staleSwitches = new BitSet();
    IntArrayList awaitedLinks = new IntArrayList();
    long verifiedNanos = clock.getNanos();
    boolean complete = true;
    for (int position = 0; position < links.length; position++) {
      int link = links[position];
      int flags = table.getLinkFlags(link);
      LinkStatus.State state = PortFlags.getViewState(flags);
      if (evaluator.needsConfirmation(link, state, read)) {
        awaitedLinks.add(link);
      }
      if (state == LinkStatus.State.UNREACHABLE) {
        long unreachableNanos = evaluator.getUnreachableNanos(link);
        if (clock.isFresh(unreachableNanos)) {
          verifiedNanos = Math.min(verifiedNanos, unreachableNanos);
        } else {
          flags = PortFlags.STALE;
        }
      }
      codes[position] = LinkCodes.getCode(flags);
      if (PortFlags.getViewState(flags) == LinkStatus.State.STALE) {
        boolean sourceStale = markStaleSource(link, staleSwitches);
        markStaleSource(link ^ 1, staleSwitches);
        // A region stays readable when a partition hides the far end of its border links.
        complete &= !sourceStale && scope.borderLinks().get(position);
      }
    }
    // The failures that the token covers arrived before startTick, so they expire by this timeout.
    if (!awaitedLinks.isEmpty() && clock.getTicksSince(startTick) < ViewClock.MAX_AGE_TICKS) {
      waiters.waitUntil(
          () -> removeConfirmedLinks(awaitedLinks, read),
          _ -> retryRead(read, startTick, retryMode));
      return;
    }
    Sources sources = collectSources(scope, verifiedNanos);
    boolean mayWait = retryMode == RetryMode.CONSULT_OWNERS_AND_WAIT;
    boolean isLate =
        !complete
            || (mayWait
                && clock.getNanos() - sources.lastVerifiedNanos() > ViewClock.RECENT_AGE_NANOS);
    if (isLate && !read.partial() && (mayWait || retryMode == RetryMode.CONSULT_OWNERS)) {
      quorumReader.queryPeers(
          complete ? Set.of() : findLateOwners(scope, staleSwitches),
          () -> retryRead(read, startTick, mayWait ? RetryMode.WAIT : RetryMode.NONE));
      return;
    }
    long digest = TopologySnapshot.computeDigest(links, codes);
    boolean isRepetition = read.token().replaceTopologyDigest(digest) == digest;
    ReplyLabel label = createLabel(read, sources, staleSwitches);
    if (complete || read.partial()) {
      read.result().complete(new TopologySnapshot(scope, codes, label, digest, isRepetition));
    } else {
      read.result().completeExceptionally(label.createStaleError());
    }
  }

  /** Removes links from the end until one is still awaited, and returns whether none is left. */
  private boolean removeConfirmedLinks(IntArrayList links, ViewRead<?> read) {
    while (!links.isEmpty()
        && !evaluator.needsConfirmation(
            links.topInt(), PortFlags.getViewState(table.getLinkFlags(links.topInt())), read)) {
      links.popInt();
    }
    return links.isEmpty();
  }

  private Sources collectSources(ViewScope scope, long verifiedNanos) {
    List<Feed> feeds = new ArrayList<>();
    LongOpenHashSet streams = new LongOpenHashSet();
    long lastVerifiedNanos = verifiedNanos;
    for (int[] switches : List.of(scope.requiredSwitches(), scope.outsideSwitches())) {
      for (int switchIndex : switches) {
        TopologyTable.Entry entry = table.findFreshEntry(switchIndex);
        if (entry != null) {
          if (streams.add(entry.feed.stream)) {
            feeds.add(entry.feed);
          }
          lastVerifiedNanos = Math.min(lastVerifiedNanos, entry.getVerifiedNanos());
        }
      }
    }
    return new Sources(feeds, lastVerifiedNanos);
  }

  /** Marks the source of {@code directedLink} if its port is unknown, and returns whether it is. */
  private boolean markStaleSource(int directedLink, BitSet staleSwitches) {
    boolean isUnknown = table.getSourcePortState(directedLink) == PortState.UNKNOWN;
    if (isUnknown) {
      staleSwitches.set(table.getInventory().getSource(directedLink));
    }
    return isUnknown;
  }

  private Set<Integer> findLateOwners(ViewScope scope, BitSet staleSwitches) {
    Set<Integer> ownerIds = new TreeSet<>();
    Arrays.stream(scope.requiredSwitches())
        .filter(staleSwitches::get)
        .mapToObj(table::findEntry)
        .filter(entry -> entry != null && !entry.feed.fresh)
        .map(entry -> Peers.getControllerId(entry.feed.stream))
        .distinct()
        .filter(id -> id != peers.getLocalId() && peers.isAlive(id))
        .limit(MAX_CONSULTED_OWNERS)
        .forEach(ownerIds::add);
    return ownerIds;
  }

  private ReplyLabel createLabel(ViewRead<?> read, Sources sources, BitSet staleSwitches) {
    sources.feeds().forEach(read.token()::recordTopology);
    return read.createLabel(
        clock, sources.lastVerifiedNanos(), staleSwitches, gate.encodeToken(read.token()));
  }
}
