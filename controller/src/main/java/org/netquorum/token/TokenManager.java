package org.netquorum.token;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.runtime.ConnectionFences;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WriteFence;
import org.netquorum.token.wire.TokenCommand;
import org.netquorum.token.wire.TokenRecord;

/** Linearizable changes and reads of the tokens. State thread only. */
public final class TokenManager {
  private static final long TIMEOUT_NANOS = 5_000_000_000L;
  private static final long RESEND_INTERVAL_NANOS = 500_000_000L;
  private static final long POLL_INTERVAL_NANOS = 20_000_000L;
  private static final int MAX_QUEUED_CHANGES = 1024;

  /** A request, and its latest command while that may still take effect. */
  private static final class Change {
    final String name;
    final WriteFence fence;
    final Function<TokenTable, TokenCommand> planner;
    final CompletableFuture<TokenTable> result = new CompletableFuture<>();
    @Nullable TokenCommand command;

    /** The fence of the name in the table to which {@link #command} applies. */
    long previousWriteIndex;

    Change(String name, WriteFence fence, Function<TokenTable, TokenCommand> planner) {
      this.name = name;
      this.fence = fence;
      this.planner = planner;
    }

    /** The command applies only to {@code table}, so these checks hold where it is ordered. */
    TokenCommand planCommand(TokenTable table, ConnectionFences<String> nameFences) {
      if (fence.tokenId() != 0 && !table.containsTokenId(fence.tokenId())) {
        throw new ApiException(Reason.UNAUTHENTICATED, "the bearer token was revoked");
      }
      TokenCommand planned = planner.apply(table);
      boolean changesTokens = planned.getAddedTokensCount() + planned.getRemovedNamesCount() > 0;
      previousWriteIndex = table.getLastWriteIndex(name);
      if (changesTokens
          && nameFences.getFence(name, previousWriteIndex, fence.order()) > fence.logIndex()) {
        throw fence.createRefusal("token \"" + name + "\"");
      }
      return planned;
    }
  }

  private final Scheduler scheduler;
  private final TokenLog log;
  private final TokenStateMachine stateMachine;
  private final TokenReplica replica;
  private final PeerHealth health;
  private final RandomGenerator random;
  private final ConnectionFences<String> nameFences = new ConnectionFences<>();

  /** Only the first is proposed, since commands with one base revision exclude each other. */
  private final ArrayDeque<Change> changes = new ArrayDeque<>();

  public TokenManager(
      Scheduler scheduler,
      TokenLog log,
      TokenStateMachine stateMachine,
      TokenReplica replica,
      PeerHealth health,
      RandomGenerator random) {
    this.scheduler = scheduler;
    this.log = log;
    this.stateMachine = stateMachine;
    this.replica = replica;
    this.health = health;
    this.random = random;
    stateMachine.addListener(this::resolveCommand);
  }

  /** Adds {@code token}, and returns the controllers that have not confirmed that. */
  public CompletableFuture<List<Integer>> createToken(TokenRecord token, WriteFence fence) {
    return changeTokens(new Change(token.getName(), fence, table -> table.planCreation(token)));
  }

  /** Removes a token, and returns the controllers that have not confirmed that. */
  public CompletableFuture<List<Integer>> revokeToken(String name, WriteFence fence) {
    Change change = new Change(name, fence, table -> table.planRevocation(name));
    // NOT_FOUND also waits for the confirmations, since it may answer a repeated revocation.
    return changeTokens(change)
        .thenApply(unconfirmedIds -> {
          if (Objects.requireNonNull(change.command).getRemovedNamesCount() == 0) {
            // The message omits the name, which might be a secret entered by mistake.
            throw new ApiException(
                Reason.NOT_FOUND,
                "no token has that name; \"netquorum token list\" shows the names");
          }
          return unconfirmedIds;
        });
  }

  public CompletableFuture<TokenTable> readTokens() {
    return readLog().thenCompose(_ -> waitUntilVisible(stateMachine.getTable(), Reason.NO_QUORUM));
  }

  private CompletableFuture<List<Integer>> changeTokens(Change change) {
    return readLog()
        .thenCompose(_ -> commitChange(change))
        .thenCompose(table -> waitUntilVisible(table, Reason.OUTCOME_UNKNOWN))
        .thenCompose(table -> collectConfirmations(table.getVersion()));
  }

  /** Also waits for the import of {@code tokens.json} or of lost changes, which must come first. */
  private CompletableFuture<Void> readLog() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    log.readTokens(result::complete);
    return result
        .thenCombine(waitUntil(replica::isAppliedTableNewest, TIMEOUT_NANOS), Boolean::logicalAnd)
        .thenAccept(confirmed -> {
          if (!confirmed) {
            throw new ApiException(Reason.NO_QUORUM, "no read quorum answered in time");
          }
        });
  }

  private CompletableFuture<TokenTable> commitChange(Change change) {
    if (changes.size() >= MAX_QUEUED_CHANGES) {
      throw new ApiException(
          Reason.OVERLOADED, MAX_QUEUED_CHANGES + " other token changes are queued");
    }
    changes.add(change);
    proposeFirstChange();
    scheduler.schedule(
        TIMEOUT_NANOS,
        () -> {
          if (changes.remove(change)) {
            change.result.completeExceptionally(
                change.command == null
                    ? new ApiException(Reason.OVERLOADED, "other token changes took too long")
                    : createUnknownOutcome());
            proposeFirstChange();
          }
        });
    return change.result;
  }

  private void proposeFirstChange() {
    while (!changes.isEmpty() && changes.getFirst().command == null) {
      Change change = changes.getFirst();
      TokenTable table = stateMachine.getTable();
      try {
        TokenCommand command =
            change.planCommand(table, nameFences).toBuilder()
                .setCommandId(random.nextLong())
                .setCallerTokenId(change.fence.tokenId())
                .build();
        change.command = command;
        proposeUntilResolved(command);
      } catch (ApiException refusal) {
        changes.removeFirst();
        // A refusal reveals the table, as a read does.
        waitUntilVisible(table, Reason.NO_QUORUM)
            .whenComplete((_, failure) ->
                change.result.completeExceptionally(failure == null ? refusal : failure));
      }
    }
  }

  private void proposeUntilResolved(TokenCommand command) {
    if (!changes.isEmpty() && Objects.equals(command, changes.getFirst().command)) {
      log.proposeCommand(command);
      scheduler.schedule(RESEND_INTERVAL_NANOS, () -> proposeUntilResolved(command));
    }
  }

  private void resolveCommand() {
    Change change = changes.peekFirst();
    TokenTable table = stateMachine.getTable();
    if (change == null
        || change.command == null
        || change.command.getBaseRevision() == table.getRevision()) {
      return;
    }
    if (table.getState().getCommandId() == change.command.getCommandId()) {
      nameFences.recordWrite(
          change.name,
          change.previousWriteIndex,
          table.getLastWriteIndex(change.name),
          change.fence.order());
      changes.removeFirst().result.complete(table);
    } else if (table.getRevision() == change.command.getBaseRevision() + 1) {
      change.command = null;
    } else {
      // A snapshot has skipped the revision that decided it.
      changes.removeFirst().result.completeExceptionally(createUnknownOutcome());
    }
    scheduler.execute(this::proposeFirstChange);
  }

  private static ApiException createUnknownOutcome() {
    return new ApiException(
        Reason.OUTCOME_UNKNOWN,
        "the change may have taken effect; \"netquorum token list\" shows the tokens");
  }

  private CompletableFuture<TokenTable> waitUntilVisible(TokenTable table, Reason timeoutReason) {
    return waitUntil(() -> log.isVisible(table.getState().getIndex()), TIMEOUT_NANOS)
        .thenApply(visible -> {
          if (!visible) {
            throw new ApiException(timeoutReason, "no write quorum answered in time");
          }
          return table;
        });
  }

  /**
   * Waits until a majority has stored {@code version}, so that it is known without a leader, and
   * then until each other controller has confirmed it or has lost its lease.
   */
  private CompletableFuture<List<Integer>> collectConfirmations(TokenVersion version) {
    return queryUntil(
            version,
            () -> 2 * replica.listUnconfirmedIds(version).size() < log.getVoterIds().size(),
            TIMEOUT_NANOS)
        .thenCompose(isStored -> {
          if (!isStored) {
            throw createUnknownOutcome();
          }
          return queryUntil(
              version,
              () -> replica.listUnconfirmedLeaseHolders(version).isEmpty(),
              TokenLease.EXPIRY_NANOS);
        })
        .thenApply(_ -> replica.listUnconfirmedIds(version));
  }

  private CompletableFuture<Boolean> queryUntil(
      TokenVersion version, BooleanSupplier condition, long timeoutNanos) {
    return waitUntil(
        () -> {
          replica.listUnconfirmedLeaseHolders(version).stream()
              .filter(health::isAlive)
              .forEach(replica::sendQuery);
          return condition.getAsBoolean();
        },
        timeoutNanos);
  }

  /** The result is false if {@code condition} is still false after {@code timeoutNanos}. */
  private CompletableFuture<Boolean> waitUntil(BooleanSupplier condition, long timeoutNanos) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    pollCondition(condition, result);
    if (!result.isDone()) {
      // Unlike getNanos, a timer does not follow a step of the wall clock.
      scheduler.schedule(timeoutNanos, () -> result.complete(false));
    }
    return result;
  }

  private void pollCondition(BooleanSupplier condition, CompletableFuture<Boolean> result) {
    if (condition.getAsBoolean()) {
      result.complete(true);
    } else if (!result.isDone()) {
      scheduler.schedule(POLL_INTERVAL_NANOS, () -> pollCondition(condition, result));
    }
  }
}
