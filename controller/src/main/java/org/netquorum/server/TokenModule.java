package org.netquorum.server;

import java.time.InstantSource;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.core.ConsensusModule;
import org.netquorum.ownership.OwnershipTokenLog;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.server.service.TokenGrpcService;
import org.netquorum.token.TokenLog;
import org.netquorum.token.TokenManager;
import org.netquorum.token.TokenReplica;
import org.netquorum.token.TokenStateMachine;
import org.netquorum.token.TokenStore;

/**
 * Connects the parts of a controller that handle tokens.
 *
 * @param source null without credentials
 */
record TokenModule(@Nullable TokenReplica source, TokenGrpcService service) {
  /** Returns whether the tokens are recent enough for every request. Callable from any thread. */
  boolean isCurrent() {
    return source == null || source.isCurrent();
  }

  /**
   * Returns whether the leader may order a write that names {@code tokenId}, which is 0 for the
   * controllers' own writes. Callable from any thread.
   */
  boolean isTokenValid(long tokenId) {
    return source == null || tokenId == 0 || source.isTokenValid(tokenId);
  }

  /** Callable from any thread. */
  boolean hasTokenOfTenant(String tenant) {
    return source != null && source.getTable(/* needsQuorum= */ true).hasTokenOfTenant(tenant);
  }

  /** Callable from any thread. */
  int getTokenCount() {
    return source == null ? 0 : source.getTokenCount();
  }

  /** Runs before the log starts. {@code store} is null without credentials. */
  static TokenModule start(
      @Nullable TokenStore store,
      Scheduler stateThread,
      ConsensusModule log,
      TokenStateMachine state,
      LongSupplier recoveryOffset,
      InstantSource clock,
      PeerChannel channel,
      PeerHealth health,
      RandomGenerator random) {
    if (store == null) {
      return new TokenModule(null, new TokenGrpcService(stateThread, null));
    }
    TokenLog tokenLog = new OwnershipTokenLog(log, recoveryOffset, clock);
    TokenReplica replica =
        new TokenReplica(
            log.getLocalId(), stateThread, tokenLog, state, channel, health, store, random);
    replica.start();
    log.addListener(
        new ReplicatedLog.Listener() {
          @Override
          public void onProgress() {
            replica.onLogProgress();
          }
        });
    TokenManager manager = new TokenManager(stateThread, tokenLog, state, replica, health, random);
    return new TokenModule(replica, new TokenGrpcService(stateThread, manager));
  }
}
