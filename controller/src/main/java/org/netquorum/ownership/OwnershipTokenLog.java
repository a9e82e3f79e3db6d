package org.netquorum.ownership;

import java.time.InstantSource;
import java.util.List;
import java.util.function.LongSupplier;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.core.ConsensusModule;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;
import org.netquorum.ownership.wire.OwnershipCommand;
import org.netquorum.token.TokenHistories;
import org.netquorum.token.TokenLog;
import org.netquorum.token.wire.TokenCommand;
import org.netquorum.token.wire.TokenHistory;

/** Stores the tokens under one key of the ownership class, whose commands have priority. */
public final class OwnershipTokenLog implements TokenLog {
  /** The keys of switches are positive. */
  private static final long KEY = -1;

  private final ConsensusModule log;
  private final LongSupplier recoveryOffset;
  private final InstantSource clock;

  public OwnershipTokenLog(ConsensusModule log, LongSupplier recoveryOffset, InstantSource clock) {
    this.clock = clock;
    this.log = log;
    this.recoveryOffset = recoveryOffset;
  }

  @Override
  public boolean isReady() {
    return log.isReady();
  }

  @Override
  public List<Integer> getVoterIds() {
    return log.getVoterIds();
  }

  @Override
  public LogPosition getVotersPosition() {
    return log.getVotersPosition();
  }

  @Override
  public List<Integer> getMemberIds() {
    return log.getMembers().stream().map(Member::id).toList();
  }

  @Override
  public TokenHistory getHistory() {
    LogPosition membership = log.getMembershipPosition();
    return TokenHistory.newBuilder()
        .setMembershipTerm(membership.getTerm())
        .setMembershipIndex(membership.getIndex())
        .setRecoveryOffset(recoveryOffset.getAsLong())
        .build();
  }

  @Override
  public ReplicatedLog.Admission proposeCommand(TokenCommand command) {
    long term = Math.max(command.getTerm(), log.getAppliedTerm());
    TokenHistory history = TokenHistories.mergeHistories(command.getHistory(), getHistory());
    return proposeWithKeys(
        command.toBuilder()
            .setTerm(term)
            .setHistory(history)
            .setControllerId(log.getLocalId())
            .setTimeMillis(clock.millis())
            .build(),
        KEY);
  }

  @Override
  public void proposeBarrier(TokenCommand barrier) {
    proposeWithKeys(barrier);
  }

  private ReplicatedLog.Admission proposeWithKeys(TokenCommand command, long... keys) {
    return log.propose(
        StateClass.OWNERSHIP,
        keys,
        OwnershipCommand.newBuilder().setTokenCommand(command).build().toByteString());
  }

  @Override
  public void readTokens(ReplicatedLog.ReadCallback callback) {
    log.read(StateClass.OWNERSHIP, KEY, callback);
  }

  @Override
  public boolean isVisible(long index) {
    return index <= log.getVisibleIndex(StateClass.OWNERSHIP);
  }
}
