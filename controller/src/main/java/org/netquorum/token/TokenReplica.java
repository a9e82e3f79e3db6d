package org.netquorum.token;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.consensus.log.LogPositions;
import org.netquorum.model.Member;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.token.wire.TokenHistory;
import org.netquorum.token.wire.TokenMessage;
import org.netquorum.token.wire.TokenMessage.Query;
import org.netquorum.token.wire.TokenMessage.Report;
import org.netquorum.token.wire.TokenRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which tokens this controller accepts. State thread only, except for the methods of {@link
 * TokenSource}.
 *
 * <p>A controller starts <em>unverified</em> and accepts no token, since its disk may predate a
 * revocation. It merges the tables of its peers into its own, and is <em>verified</em> once it has
 * those of a majority, or that of a current peer. That needs no leader, and suffices for requests
 * that need no quorum. It is <em>current</em> while its {@link TokenLease} is valid and it knows no
 * newer table than that of its log, and then serves all. It never returns to an older version of
 * its log's history. If the log lacks a newer table, a command imports that table or gives the
 * log's a higher version.
 *
 * <p>Until the log has tokens, each controller's table is its {@code tokens.json}. The same merge
 * then yields the tokens that all files have, and the first command imports those.
 */
public final class TokenReplica implements TokenSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(TokenReplica.class);
  private static final long TICK_NANOS = 100_000_000L;
  private static final int TICKS_PER_QUERY = 5;

  private final int localId;
  private final Scheduler scheduler;
  private final TokenLog log;
  private final TokenStateMachine stateMachine;
  private final PeerChannel channel;
  private final PeerHealth health;
  private final TokenStore store;
  private final TokenLease lease;
  private final Map<Integer, Report> reportsById = new ConcurrentHashMap<>();

  /** When each controller was last seen among the members. */
  private final Map<Integer, Long> lastMemberNanos = new HashMap<>();

  /** The peers whose tables {@code knownTable} includes. */
  private final Set<Integer> mergedIds = new HashSet<>();

  private @Nullable TokenTable knownTable;
  private TokenVersion storedVersion = TokenTable.EMPTY.getVersion();
  private long tickCount;
  private boolean caughtUp;
  private volatile @Nullable TokenTable verifiedTable;

  /** Equals {@code verifiedTable}, or is null while that is newer than the applied table. */
  private volatile @Nullable TokenTable logTable;

  private TokenHistory lastLogHistory = TokenHistory.getDefaultInstance();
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
    knownTable = store.getInitialTable();
    lease = new TokenLease(scheduler, log, random, this::proposeLocalChanges);
  }

  public void start() {
    channel.setReceiver(this::receiveMessage);
    stateMachine.addListener(this::useAppliedTable);
    stateMachine.setIgnoredCommandListener(lease::onIgnoredCommand);
    scheduler.repeat(TICK_NANOS, this::onTick);
  }

  /** Is called after entries are applied. */
  public void onLogProgress() {
    TokenHistory history = log.getHistory();
    if (!caughtUp && log.isReady() && (stateMachine.getTable().getRevision() > 0 || canImport())) {
      caughtUp = true;
      useAppliedTable();
      warnOfOmittedTokens();
      lease.requestRenewal();
    } else if (caughtUp && TokenHistories.hasNewerMembership(history, lastLogHistory)) {
      lease.requestRenewal();
    }
    lastLogHistory = history;
  }

  @Override
  public TokenTable getTable(boolean needsQuorum) {
    TokenTable table = needsQuorum ? getCurrentTable() : verifiedTable;
    if (verifiedTable == null) {
      throw new ApiException(
          Reason.NO_QUORUM,
          "no quorum: %s accepts no token after its start until a majority has reported the revocations; %s"
              .formatted(Member.formatId(localId), unverifiedCause));
    }
    if (table == null) {
      throw new ApiException(
          Reason.NO_QUORUM,
          Member.formatId(localId)
              + " has no leader or is catching up; \"netquorum status\" names the cause");
    }
    return table;
  }

  @Override
  public boolean hasAllChanges() {
    return isCurrent()
        || hasEnoughTables(id -> id == localId || lease.isRecentProbe(getReport(id).getProbeId()));
  }

  /** Callable from any thread. */
  public boolean isCurrent() {
    return getCurrentTable() != null;
  }

  private @Nullable TokenTable getCurrentTable() {
    // In this order, the table is at least as new as the check.
    return lease.isValid() ? logTable : null;
  }

  /** Returns false if a revocation of the token may have returned. Callable from any thread. */
  public boolean isTokenValid(long tokenId) {
    TokenTable table = getCurrentTable();
    return table != null && table.containsTokenId(tokenId);
  }

  /** Returns the number of tokens in the applied log. Callable from any thread. */
  public int getTokenCount() {
    TokenTable table = logTable;
    return table == null ? 0 : table.getState().getTokensCount();
  }

  /** Returns whether the applied log has tokens, and lacks no change that this controller knows. */
  boolean isAppliedTableNewest() {
    TokenTable appliedTable = stateMachine.getTable();
    return appliedTable.getRevision() > 0 && !getKnownVersion().isAfter(appliedTable.getVersion());
  }

  /** Returns the voters that have not reported that they enforce and store {@code version}. */
  List<Integer> listUnconfirmedIds(TokenVersion version) {
    return log.getVoterIds().stream().filter(id -> !hasConfirmed(id, version)).toList();
  }

  /** Returns the present and recent members that may be current without {@code version}. */
  List<Integer> listUnconfirmedLeaseHolders(TokenVersion version) {
    lastMemberNanos
        .values()
        .removeIf(nanos -> scheduler.getMonotonicNanos() - nanos >= TokenLease.EXPIRY_NANOS);
    recordMembers();
    return lastMemberNanos.keySet().stream().filter(id -> !hasConfirmed(id, version)).toList();
  }

  private void recordMembers() {
    log.getMemberIds().forEach(id -> lastMemberNanos.put(id, scheduler.getMonotonicNanos()));
  }

  private boolean hasConfirmed(int id, TokenVersion version) {
    Report report = getReport(id);
    return !version.isAfter(
        new TokenVersion(
            report.getStoredHistory(), report.getStoredTerm(), report.getStoredRevision()));
  }

  void sendQuery(int id) {
    if (id != localId) {
      TokenVersion known = getKnownVersion();
      sendMessage(
          id,
          TokenMessage.newBuilder()
              .setQuery(
                  Query.newBuilder()
                      .setKnownHistory(known.history())
                      .setKnownTerm(known.term())
                      .setKnownRevision(known.revision())
                      .setProbeId(lease.createProbeId())));
    }
  }

  private TokenVersion getKnownVersion() {
    return (knownTable == null ? TokenTable.EMPTY : knownTable).getVersion();
  }

  private void onTick() {
    tickCount++;
    recordMembers();
    if (caughtUp) {
      lease.renewIfDue();
    } else {
      onLogProgress();
      verifyKnownTable();
    }
    if (lease.isRenewalOverdue()) {
      queryPeers();
    }
  }

  /** Queries the peers that have reported no tokens yet, and the others in turn. */
  private void queryPeers() {
    for (int id : listLiveIds()) {
      if (!hasTokens(id) || (tickCount + id) % TICKS_PER_QUERY == 0) {
        sendQuery(id);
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
      Query query = message.getQuery();
      var peerVersion =
          new TokenVersion(query.getKnownHistory(), query.getKnownTerm(), query.getKnownRevision());
      Report.Builder report = getReport(localId).toBuilder().setProbeId(query.getProbeId());
      if (knownTable != null
          && (peerVersion.revision() == 0 || knownTable.getVersion().isAfter(peerVersion))) {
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
    if (report.hasState() && isCurrent()) {
      // The log delivers that table, if it is of this history. The report only confirms a version.
      report = report.toBuilder().clearProbeId().build();
    } else if (report.hasState()) {
      knownTable = mergeTable(senderId, new TokenTable(report.getState()));
      // Other threads must see the table before the report that makes hasAllChanges true.
      verifyKnownTable();
    }
    reportsById.put(senderId, report.toBuilder().clearState().build());
    if (!caughtUp) {
      mergedIds.add(senderId);
      verifyKnownTable();
    }
  }

  /** An older table counts only if the newer one still awaits its import. */
  private TokenTable mergeTable(int senderId, TokenTable table) {
    if (knownTable == null) {
      return table;
    }
    if (table.isNewerThan(knownTable)) {
      TokenTable newer = table.applyMissingRevocations(knownTable);
      return newer.awaitsImport(localId) ? newer.intersectImports(knownTable) : newer;
    }
    return !caughtUp && knownTable.awaitsImport(senderId)
        ? knownTable.intersectImports(table)
        : knownTable;
  }

  private void sendMessage(int id, TokenMessage.Builder message) {
    channel.send(id, message.build().toByteArray());
  }

  private Report getReport(int id) {
    return id != localId
        ? reportsById.getOrDefault(id, Report.getDefaultInstance())
        : Report.newBuilder()
            .setHasTokens(hasTokens(id))
            .setCurrent(isCurrent())
            .addAllVoterIds(log.getVoterIds())
            .setVotersPosition(log.getVotersPosition())
            .setStoredHistory(storedVersion.history())
            .setStoredTerm(storedVersion.term())
            .setStoredRevision(storedVersion.revision())
            .build();
  }

  private boolean hasTokens(int id) {
    return id == localId
        ? store.getInitialTable() != null || verifiedTable != null
        : getReport(id).getHasTokens();
  }

  private void verifyKnownTable() {
    if (knownTable != null
        && (verifiedTable != null
            || hasEnoughTables(_ -> true)
            || reportsById.values().stream().anyMatch(Report::getCurrent))) {
      publishTable(knownTable);
    } else {
      unverifiedCause = describeMissingTables();
    }
  }

  private String describeMissingTables() {
    List<String> silentIds = new ArrayList<>();
    List<String> emptyIds = new ArrayList<>();
    Set<Integer> voterIds = new TreeSet<>(log.getVoterIds());
    log.getVoterIds().forEach(id -> voterIds.addAll(getNewerVoterIds(id)));
    for (int id : voterIds) {
      if (!hasTokens(id)) {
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

  /**
   * A majority stores each change before it returns, so the tables of half of the voters include
   * it. A majority must have answered, so that half of a split cluster does not count. Later voters
   * may have stored further changes, so a peer that knows them counts only with their majority.
   */
  private boolean hasEnoughTables(IntPredicate isCounted) {
    Set<Integer> countedIds = new HashSet<>(reportsById.keySet());
    countedIds.add(localId);
    countedIds.removeIf(id -> !isCounted.test(id));
    List<Integer> excludedIds;
    do {
      excludedIds =
          countedIds.stream().filter(id -> !isQuorum(countedIds, getNewerVoterIds(id))).toList();
    } while (countedIds.removeAll(excludedIds));
    return isQuorum(countedIds, log.getVoterIds());
  }

  /**
   * Returns the voters that {@code id} has reported if its log is newer, and else the local ones.
   */
  private List<Integer> getNewerVoterIds(int id) {
    Report report = reportsById.getOrDefault(id, Report.getDefaultInstance());
    return LogPositions.isAfter(report.getVotersPosition(), log.getVotersPosition())
        ? report.getVoterIdsList()
        : log.getVoterIds();
  }

  private boolean isQuorum(Set<Integer> countedIds, List<Integer> voterIds) {
    List<Integer> answeredIds = voterIds.stream().filter(countedIds::contains).toList();
    return answeredIds.size() > voterIds.size() / 2
        && 2 * answeredIds.stream().filter(this::hasTokens).count() >= voterIds.size();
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
    if (knownTable == null) {
      knownTable = appliedTable;
    } else if (isAppliedTableNewest()) {
      knownTable =
          appliedTable.awaitsImport(localId)
              ? appliedTable.intersectImports(knownTable)
              : appliedTable;
    }
    publishTable(knownTable);
  }

  private void publishTable(TokenTable newest) {
    TokenTable appliedTable = stateMachine.getTable();
    TokenTable table =
        newest.isNewerThan(appliedTable) ? newest.applyMissingRevocations(appliedTable) : newest;
    knownTable = table;
    TokenTable previous = verifiedTable;
    if (previous == null || !previous.getState().equals(table.getState())) {
      verifiedTable = table;
      store.saveTable(table, () -> storedVersion = table.getVersion());
    }
    logTable = table.isNewerThan(appliedTable) ? null : table;
  }

  private void proposeLocalChanges() {
    if (knownTable != null
        && TokenHistories.hasNewerMembership(knownTable.getHistory(), log.getHistory())) {
      // This log has a quorum without that membership. Its tokens must not get the membership,
      // since
      // it may be the losing side of a fork, and could otherwise never become the newest.
      knownTable = knownTable.withMembershipOf(log.getHistory());
      useAppliedTable();
    }
    TokenTable appliedTable = stateMachine.getTable();
    if (knownTable != null && knownTable.isNewerThan(appliedTable)) {
      proposeReconciliation(knownTable);
    } else if (!appliedTable.awaitsImport(localId)
        && TokenHistories.hasNewerMembership(log.getHistory(), appliedTable.getHistory())) {
      // Makes the stored tables newer than any that a fork of an earlier membership can write.
      log.proposeCommand(appliedTable.planVersionIncrease(appliedTable));
    } else {
      proposeImport();
      store.pollRecoveryCommand(log::proposeCommand);
    }
  }

  /**
   * Imports {@code newerTable} if an {@code accept-disks} of this log has followed it, and so may
   * have lost it. Otherwise it is of another history, and the log's tokens stay. If this controller
   * only lags, the command has an old base revision, and no effect.
   */
  private void proposeReconciliation(TokenTable newerTable) {
    TokenHistory history = log.getHistory();
    TokenTable appliedTable = stateMachine.getTable();
    // The revocations of two histories together can remove every operator token.
    boolean isImportable =
        newerTable.getHistory().getRecoveryOffset() < history.getRecoveryOffset()
            && newerTable.countOperators() > 0;
    log.proposeCommand(
        isImportable || appliedTable.getRevision() == 0
            ? appliedTable.planImport(newerTable, newerTable.getState().getPendingImportIdsList())
            : appliedTable.planVersionIncrease(newerTable));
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
