package org.netquorum.ownership;

import java.util.List;
import org.netquorum.consensus.ConsensusModule;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;
import org.netquorum.ownership.wire.OwnershipCommand;
import org.netquorum.token.TokenLog;
import org.netquorum.token.wire.TokenCommand;

/** Stores the tokens under one key of the ownership class, whose commands have priority. */
public final class OwnershipTokenLog implements TokenLog {
  /** The keys of switches are positive. */
  private static final long KEY = -1;

  private final ConsensusModule log;

  public OwnershipTokenLog(ConsensusModule log) {
    this.log = log;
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
  public List<Integer> getMemberIds() {
    return log.getMembers().stream().map(Member::id).toList();
  }

  @Override
  public ReplicatedLog.Admission proposeCommand(TokenCommand command) {
    long term = Math.max(command.getTerm(), log.getAppliedTerm());
    return proposeWithKeys(command.toBuilder().setTerm(term).build(), KEY);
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
