package org.netquorum.view;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.netquorum.model.LinkState;

/** Reads the topology from R replicas, and from the owners themselves if the relays are late. */
final class TopologyReader {
  private static final int MAX_CONSULTED_OWNERS = 12;

  /** What a read may still do if its scope is late. */
  enum RetryMode {
    CONSULT_OWNERS_AND_WAIT,
    CONSULT_OWNERS,
    NONE
  }

  /** The feeds that hold the fresh reports of a scope, and the oldest confirmation among those. */
  private record Sources(List<Feed> feeds, long vouchedNanos) {}

  private final Peers peers;
  private final ViewClock clock;
  private final FeedStore store;
  private final TopologyTable table;
  private final SessionGate gate;
  private final QuorumReader quorumReader;
  private final ReadBudget budget = new ReadBudget();
  private final FreshnessGate freshnessGate;

  TopologyReader(
      Peers peers,
      ViewClock clock,
      FeedStore store,
      TopologyTable table,
      SessionGate gate,
      QuorumReader quorumReader) {
    this.peers = peers;
    this.clock = clock;
    this.store = store;
    this.table = table;
    this.gate = gate;
    this.quorumReader = quorumReader;
    freshnessGate = new FreshnessGate(peers, clock, table, budget);
  }

  FreshnessGate getFreshnessGate() {
    return freshnessGate;
  }

  void onTick() {
    budget.refill();
    freshnessGate.onTick();
    budget.runDeferredReads();
  }

  void readTopology(ViewRead<TopologySnapshot> read, int readQuorum, RetryMode retryMode) {
    quorumReader.consultPeers(
        peers.findNearestPeers(readQuorum - 1),
        replicaCount -> resumeRead(read, replicaCount, retryMode));
  }

  /** Checks the token again, since an owner can change during any wait. */
  private void resumeRead(ViewRead<TopologySnapshot> read, int replicaCount, RetryMode retryMode) {
    gate.runWhenSatisfied(read.token(), () -> completeRead(read, replicaCount, retryMode));
  }

  private void completeRead(
      ViewRead<TopologySnapshot> read, int replicaCount, RetryMode retryMode) {
    ViewScope scope = read.scope();
    if (!budget.isAvailable(scope)) {
      budget.deferRead(() -> resumeRead(read, replicaCount, retryMode));
      return;
    }
    budget.chargeRead(scope);
    store.expireFeeds();
    int[] links = scope.links();
    byte[] flags = new byte[links.length];
    BitSet staleSwitches = new BitSet();
    boolean complete = true;
    for (int position = 0; position < links.length; position++) {
      int link = links[position];
      flags[position] = table.getLinkFlags(link);
      if (PortFlags.getLinkState(flags[position]) == LinkState.STALE) {
        boolean sourceStale = markStaleEnd(link, staleSwitches);
        markStaleEnd(link ^ 1, staleSwitches);
        // A region stays readable when a partition hides the far end of its border links.
        complete &= !sourceStale && scope.borderLinks().get(position);
      }
    }
    Sources sources = collectSources(scope);
    boolean mayWait = retryMode == RetryMode.CONSULT_OWNERS_AND_WAIT;
    boolean isLate =
        !complete
            || (mayWait
                && clock.getNanos() - sources.vouchedNanos() > FreshnessGate.RECENT_AGE_NANOS);
    if (isLate && !read.partial() && retryMode != RetryMode.NONE) {
      Runnable retry = () -> resumeRead(read, replicaCount, RetryMode.NONE);
      quorumReader.consultPeers(
          complete ? Set.of() : findLateOwners(scope, staleSwitches),
          mayWait ? _ -> freshnessGate.runWhenRecent(scope, retry) : _ -> retry.run());
      return;
    }
    ReplyLabel label = createLabel(read, sources, staleSwitches, replicaCount);
    if (complete || read.partial()) {
      read.result().complete(new TopologySnapshot(scope, flags, label));
    } else {
      read.result().completeExceptionally(label.createStaleError());
    }
  }

  private Sources collectSources(ViewScope scope) {
    List<Feed> feeds = new ArrayList<>();
    LongOpenHashSet streams = new LongOpenHashSet();
    long vouchedNanos = clock.getNanos();
    for (int[] switches : List.of(scope.requiredSwitches(), scope.outsideSwitches())) {
      for (int switchIndex : switches) {
        TopologyTable.Entry entry = table.findFreshEntry(switchIndex);
        if (entry != null) {
          if (streams.add(entry.feed.stream)) {
            feeds.add(entry.feed);
          }
          vouchedNanos = Math.min(vouchedNanos, entry.getVouchedNanos());
        }
      }
    }
    return new Sources(feeds, vouchedNanos);
  }

  private boolean markStaleEnd(int directedLink, BitSet staleSwitches) {
    boolean stale = table.isEndStale(directedLink);
    if (stale) {
      staleSwitches.set(table.getInventory().getSource(directedLink));
    }
    return stale;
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

  private ReplyLabel createLabel(
      ViewRead<?> read, Sources sources, BitSet staleSwitches, int replicaCount) {
    boolean quorumsIntersect = true;
    for (Feed feed : sources.feeds()) {
      read.token().recordTopology(feed);
      quorumsIntersect &= feed.topologyWriteQuorum + replicaCount > peers.getMemberCount();
    }
    return new ReplyLabel(
        clock,
        read.scope().inventory(),
        sources.vouchedNanos(),
        staleSwitches,
        gate.encodeToken(read.token()),
        quorumsIntersect);
  }
}
