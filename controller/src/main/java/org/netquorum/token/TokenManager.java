package org.netquorum.token;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.token.wire.TokenCommand;
import org.netquorum.token.wire.TokenRecord;

/** Linearizable changes and reads of the tokens. State thread only. */
public final class TokenManager {
  private static final long TIMEOUT_NANOS = 5_000_000_000L;
  private static final long RESEND_INTERVAL_NANOS = 500_000_000L;
  private static final long CONFIRMATION_TIMEOUT_NANOS = 1_000_000_000L;
  private static final long POLL_INTERVAL_NANOS = 20_000_000L;

  /** A request, and its latest command while that may still take effect. */
  private static final class Change {
    final Function<TokenTable, TokenCommand> planner;
    final CompletableFuture<TokenTable> result = new CompletableFuture<>();
    @Nullable TokenCommand command;

    Change(Function<TokenTable, TokenCommand> planner) {
      this.planner = planner;
    }
  }

  private final Scheduler scheduler;
  private final TokenLog log;
  private final TokenStateMachine stateMachine;
  private final TokenReplica replica;
  private final PeerHealth health;
  private final RandomGenerator random;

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
  public CompletableFuture<List<Integer>> createToken(TokenRecord token) {
    return changeTokens(table -> table.planCreation(token))
        .thenCompose(revision ->
            collectConfirmations(
                revision,
                () -> replica.listUnconfirmedIds(revision).stream().noneMatch(health::isAlive),
                CONFIRMATION_TIMEOUT_NANOS));
  }

  /**
   * Removes a token, and returns the controllers that have not confirmed that. By then they are no
   * longer current.
   */
  public CompletableFuture<List<Integer>> revokeToken(String name) {
    return changeTokens(table -> table.planRevocation(name))
        .thenCompose(revision ->
            collectConfirmations(
                revision,
                () -> !replica.hasUnconfirmedRecentVoter(revision),
                TokenReplica.EXPIRY_NANOS));
  }

  public CompletableFuture<TokenTable> readTokens() {
    return readLog().thenCompose(_ -> waitUntilVisible(stateMachine.getTable(), Reason.NO_QUORUM));
  }

  /** Returns the new revision. */
  private CompletableFuture<Long> changeTokens(Function<TokenTable, TokenCommand> planner) {
    return readLog()
        .thenCompose(_ -> commitChange(new Change(planner)))
        .thenCompose(table -> waitUntilVisible(table, Reason.OUTCOME_UNKNOWN))
        .thenApply(TokenTable::getRevision);
  }

  /** Also waits for the import of {@code tokens.json}, which must be the first command. */
  private CompletableFuture<Void> readLog() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    log.readTokens(result::complete);
    return result
        .thenCombine(
            waitUntil(() -> stateMachine.getTable().getRevision() > 0, TIMEOUT_NANOS),
            Boolean::logicalAnd)
        .thenAccept(confirmed -> {
          if (!confirmed) {
            throw new ApiException(Reason.NO_QUORUM, "no read quorum answered in time");
          }
        });
  }

  private CompletableFuture<TokenTable> commitChange(Change change) {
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
            change.planner.apply(table).toBuilder().setCommandId(random.nextLong()).build();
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
    if (!changes.isEmpty() && command.equals(changes.getFirst().command)) {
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

  private CompletableFuture<List<Integer>> collectConfirmations(
      long revision, BooleanSupplier isComplete, long timeoutNanos) {
    BooleanSupplier queryLiveControllers =
        () -> {
          replica.listUnconfirmedIds(revision).stream()
              .filter(health::isAlive)
              .forEach(replica::sendQuery);
          return isComplete.getAsBoolean();
        };
    return waitUntil(queryLiveControllers, timeoutNanos)
        .thenApply(_ -> replica.listUnconfirmedIds(revision));
  }

  /** The result is false if {@code condition} is still false after {@code timeoutNanos}. */
  private CompletableFuture<Boolean> waitUntil(BooleanSupplier condition, long timeoutNanos) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    pollCondition(condition, scheduler.getNanos() + timeoutNanos, result);
    return result;
  }

  private void pollCondition(
      BooleanSupplier condition, long deadlineNanos, CompletableFuture<Boolean> result) {
    boolean satisfied = condition.getAsBoolean();
    if (satisfied || scheduler.getNanos() - deadlineNanos >= 0) {
      result.complete(satisfied);
    } else {
      scheduler.schedule(
          POLL_INTERVAL_NANOS, () -> pollCondition(condition, deadlineNanos, result));
    }
  }
}
