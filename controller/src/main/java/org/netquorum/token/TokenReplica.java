package org.netquorum.token;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.model.Member;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.token.wire.TokenCommand;
import org.netquorum.token.wire.TokenMessage;
import org.netquorum.token.wire.TokenMessage.Query;
import org.netquorum.token.wire.TokenMessage.Report;
import org.netquorum.token.wire.TokenRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which tokens this controller accepts. State thread only, except for {@link #getTable}.
 *
 * <p>A controller starts <em>unverified</em> and accepts no token, since its disk may predate a
 * revocation. It merges the tables of its peers into its own, and is <em>verified</em> once it has
 * those of a majority, or that of a current peer. That needs no leader, and suffices for requests
 * that need no quorum. It is <em>current</em> while it follows a leader, and then serves all.
 *
 * <p>Until the log has tokens, each controller's table is its {@code tokens.json}. The same merge
 * then yields the tokens that all files have, and the first command imports those.
 */
public final class TokenReplica implements TokenSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(TokenReplica.class);
  private static final long TICK_NANOS = 100_000_000L;

  /** How long a controller stays current after it is paused or has lost its leader. */
  private static final long MAX_AGE_NANOS = 1_000_000_000L;

  /**
   * A controller that is cut off or removed is no longer current after this time. It covers the
   * quorum timeout of a leader, the election timeout of its follower, and {@link #MAX_AGE_NANOS}.
   */
  static final long EXPIRY_NANOS = 3_000_000_000L;

  private static final int TICKS_PER_PROPOSAL = 5;

  private final int localId;
  private final Scheduler scheduler;
  private final TokenLog log;
  private final TokenStateMachine stateMachine;
  private final PeerChannel channel;
  private final PeerHealth health;
  private final TokenStore store;
  private final RandomGenerator random;
  private final Map<Integer, Report> reportsById = new HashMap<>();

  /** When each controller was last seen among the voters. */
  private final Map<Integer, Long> lastVoterNanos = new HashMap<>();

  /** The peers whose tables {@code knownTable} includes. */
  private final Set<Integer> mergedIds = new HashSet<>();

  private @Nullable TokenTable knownTable;
  private long storedRevision;
  private long tickCount;
  private boolean caughtUp;
  private boolean lostReadiness;
  private long lastReadyNanos;

  /** The command that must be applied before this controller is current again. */
  private @Nullable TokenCommand barrier;

  private volatile @Nullable TokenTable verifiedTable;
  private volatile long lastCurrentNanos;
  private volatile String unverifiedCause = "it is reading its disk";

  public TokenReplica(
      int localId,
      Scheduler scheduler,
      TokenLog log,
      TokenStateMachine stateMachine,
      PeerChannel channel,
      PeerHealth health,
      TokenStore store,
      RandomGenerator random) {
    this.localId = localId;
    this.scheduler = scheduler;
    this.log = log;
    this.stateMachine = stateMachine;
    this.channel = channel;
    this.health = health;
    this.store = store;
    this.random = random;
    knownTable = store.getInitialTable();
    lastCurrentNanos = scheduler.getNanos() - MAX_AGE_NANOS;
  }

  public void start() {
    channel.setReceiver(this::receiveMessage);
    stateMachine.addListener(this::useAppliedTable);
    stateMachine.setIgnoredCommandListener(this::onIgnoredCommand);
    scheduler.repeat(TICK_NANOS, this::onTick);
  }

  /** Is called after entries are applied, so that a controller that reports ready is current. */
  public void onLogProgress() {
    if (!caughtUp) {
      updateFreshness();
    }
  }

  @Override
  public TokenTable getTable(boolean needsQuorum) {
    // In this order, the table is at least as new as the check.
    boolean tooOld = needsQuorum && !isCurrent();
    TokenTable table = verifiedTable;
    if (table == null) {
      throw new ApiException(
          Reason.NO_QUORUM,
          "no quorum: %s accepts no token after its start until a majority has reported the revocations; %s"
              .formatted(Member.formatId(localId), unverifiedCause));
    }
    if (tooOld) {
      throw new ApiException(
          Reason.NO_QUORUM,
          Member.formatId(localId)
              + " has no leader or is catching up; \"netquorum status\" names the cause");
    }
    return table;
  }

  /** Returns the voters that have not reported that they enforce and store {@code revision}. */
  List<Integer> listUnconfirmedIds(long revision) {
    return log.getVoterIds().stream().filter(id -> !hasConfirmed(id, revision)).toList();
  }

  /**
   * Returns whether a controller that was recently a voter may be current without {@code revision}.
   */
  boolean hasUnconfirmedRecentVoter(long revision) {
    lastVoterNanos.values().removeIf(nanos -> scheduler.getNanos() - nanos >= EXPIRY_NANOS);
    recordVoters();
    return lastVoterNanos.keySet().stream().anyMatch(id -> !hasConfirmed(id, revision));
  }

  private void recordVoters() {
    log.getVoterIds().forEach(id -> lastVoterNanos.put(id, scheduler.getNanos()));
  }

  private boolean hasConfirmed(int id, long revision) {
    return getReport(id).getStoredRevision() >= revision;
  }

  void sendQuery(int id) {
    if (id != localId) {
      sendMessage(
          id,
          TokenMessage.newBuilder()
              .setQuery(
                  Query.newBuilder()
                      .setKnownRevision(knownTable == null ? 0 : knownTable.getRevision())));
    }
  }

  private boolean isCurrent() {
    return scheduler.getNanos() - lastCurrentNanos < MAX_AGE_NANOS;
  }

  private void onTick() {
    tickCount++;
    recordVoters();
    updateFreshness();
    if (!caughtUp) {
      queryPeers();
      verifyKnownTable();
    } else if (isCurrent() && tickCount % TICKS_PER_PROPOSAL == 0) {
      proposeImport();
      store.pollRecoveryCommand(log::proposeCommand);
    }
  }

  private void updateFreshness() {
    long nowNanos = scheduler.getNanos();
    if (!log.isReady()) {
      lostReadiness = true;
      return;
    }
    if (!caughtUp) {
      if (stateMachine.getTable().getRevision() == 0 && !canImport()) {
        return;
      }
      caughtUp = true;
      useAppliedTable();
      warnOfOmittedTokens();
      scheduler.execute(this::proposeImport);
    } else if (lostReadiness || nowNanos - lastReadyNanos >= MAX_AGE_NANOS) {
      // After a pause or a partition, the log is ready before it has applied what it missed. A read
      // would wait for a pinned write quorum, and so block the request that removes the pin.
      barrier =
          TokenCommand.newBuilder().setBaseRevision(-1).setCommandId(random.nextLong()).build();
    }
    lostReadiness = false;
    lastReadyNanos = nowNanos;
    if (barrier == null) {
      lastCurrentNanos = nowNanos;
    } else {
      log.proposeCommand(barrier);
    }
  }

  private void onIgnoredCommand(TokenCommand command) {
    if (command.equals(barrier)) {
      barrier = null;
      scheduler.execute(this::updateFreshness);
    }
  }

  /** Queries the peers that have reported no tokens yet, and one other in turn. */
  private void queryPeers() {
    List<Integer> ids = listLiveIds();
    for (int index = 0; index < ids.size(); index++) {
      if (!getReport(ids.get(index)).getHasTokens() || index == tickCount % ids.size()) {
        sendQuery(ids.get(index));
      }
    }
  }

  /** Includes peers that an old or empty log does not name. */
  private List<Integer> listLiveIds() {
    return IntStream.rangeClosed(1, Member.MAX_ID)
        .filter(id -> id != localId && health.isAlive(id))
        .boxed()
        .toList();
  }

  private void receiveMessage(int senderId, byte[] encoded) throws IOException {
    TokenMessage message = TokenMessage.parseFrom(encoded);
    if (message.hasQuery()) {
      long knownRevision = message.getQuery().getKnownRevision();
      Report.Builder report = getReport(localId).toBuilder();
      if (knownTable != null && (knownRevision == 0 || knownRevision < knownTable.getRevision())) {
        report.setState(knownTable.getState());
      }
      sendMessage(senderId, TokenMessage.newBuilder().setReport(report));
      return;
    }
    Report report = message.getReport();
    if (report.hasState()
        && report.getState().getRevision() == 0
        && !log.getVoterIds().contains(senderId)) {
      return; // The tokens.json of a removed controller does not count.
    }
    reportsById.put(senderId, report.toBuilder().clearState().build());
    if (!caughtUp) {
      if (report.hasState()) {
        knownTable = mergeTable(senderId, new TokenTable(report.getState()));
      }
      mergedIds.add(senderId);
      verifyKnownTable();
    }
  }

  /** An older table counts only if the newer one still awaits its import. */
  private TokenTable mergeTable(int senderId, TokenTable table) {
    if (knownTable == null) {
      return table;
    }
    if (table.getRevision() > knownTable.getRevision()) {
      return table.awaitsImport(localId) ? table.intersectImports(knownTable) : table;
    }
    return knownTable.awaitsImport(senderId) ? knownTable.intersectImports(table) : knownTable;
  }

  private void sendMessage(int id, TokenMessage.Builder message) {
    channel.send(id, message.build().toByteArray());
  }

  private Report getReport(int id) {
    return id != localId
        ? reportsById.getOrDefault(id, Report.getDefaultInstance())
        : Report.newBuilder()
            .setHasTokens(store.getInitialTable() != null || verifiedTable != null)
            .setCurrent(isCurrent())
            .setStoredRevision(storedRevision)
            .build();
  }

  private void verifyKnownTable() {
    if (knownTable != null
        && (verifiedTable != null
            || hasMajorityOfTables()
            || reportsById.values().stream().anyMatch(Report::getCurrent))) {
      publishTable(knownTable);
    } else {
      unverifiedCause = describeMissingTables();
    }
  }

  private String describeMissingTables() {
    List<String> silentIds = new ArrayList<>();
    List<String> emptyIds = new ArrayList<>();
    for (int id : log.getVoterIds()) {
      if (!getReport(id).getHasTokens()) {
        (isMerged(id) ? emptyIds : silentIds).add(Member.formatId(id));
      }
    }
    StringJoiner causes =
        new StringJoiner("; ")
            .setEmptyValue("it has no state yet, and reaches no controller that has a leader");
    if (!emptyIds.isEmpty()) {
      causes.add("empty disks do not count (docs/tokens.md): " + String.join(", ", emptyIds));
    }
    if (!silentIds.isEmpty()) {
      causes.add("no answer from " + String.join(", ", silentIds));
    }
    return causes.toString();
  }

  private boolean hasMajorityOfTables() {
    List<Integer> voterIds = log.getVoterIds();
    return voterIds.stream().filter(id -> getReport(id).getHasTokens()).count()
        > voterIds.size() / 2;
  }

  private boolean canImport() {
    return knownTable != null
        && log.getVoterIds().stream().allMatch(id -> isMerged(id) || !health.isAlive(id));
  }

  private boolean isMerged(int id) {
    return id == localId || mergedIds.contains(id);
  }

  private void useAppliedTable() {
    if (!caughtUp) {
      return;
    }
    TokenTable appliedTable = stateMachine.getTable();
    if (knownTable == null || !appliedTable.awaitsImport(localId)) {
      knownTable = appliedTable;
    } else if (appliedTable.getRevision() > 0) {
      knownTable = appliedTable.intersectImports(knownTable);
    }
    publishTable(knownTable);
  }

  private void publishTable(TokenTable table) {
    TokenTable previous = verifiedTable;
    if (previous == null || !previous.getState().equals(table.getState())) {
      verifiedTable = table;
      store.saveTable(table, () -> storedRevision = table.getRevision());
    }
  }

  /** A controller that missed the first import removes the tokens that its own file lacks. */
  private void proposeImport() {
    TokenTable appliedTable = stateMachine.getTable();
    if (knownTable == null || !appliedTable.awaitsImport(localId)) {
      return;
    }
    List<Integer> pendingIds =
        appliedTable.getRevision() == 0
            ? log.getVoterIds().stream().filter(id -> !isMerged(id)).toList()
            : appliedTable.getState().getPendingImportIdsList().stream()
                .filter(id -> id != localId)
                .toList();
    log.proposeCommand(appliedTable.planImport(knownTable, pendingIds));
  }

  private void warnOfOmittedTokens() {
    TokenTable fileTable = store.getInitialTable();
    if (fileTable == null || fileTable.getRevision() > 0 || knownTable == null) {
      return;
    }
    for (TokenRecord token : fileTable.getState().getTokensList()) {
      if (knownTable.findToken(token.getSha256()) == null) {
        LOGGER.warn(
            "the token \"{}\" of tokens.json is not valid: it was revoked, or another controller's file lacks it",
            token.getName());
      }
    }
  }
}
