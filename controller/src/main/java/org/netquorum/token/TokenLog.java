package org.netquorum.token;

import java.util.List;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.token.wire.TokenCommand;
import org.netquorum.token.wire.TokenHistory;

/** The replicated log as the tokens use it, with the contracts of {@link ReplicatedLog}. */
public interface TokenLog {
  boolean isReady();

  /** Returns the voters of the newest membership that this controller knows, which may be old. */
  List<Integer> getVoterIds();

  /** Returns the entry as of which {@link #getVoterIds} are known. */
  LogPosition getVotersPosition();

  /** Returns the voters and the controllers that are joining or leaving. */
  List<Integer> getMemberIds();

  /** Returns the history of the local log, which never has a membership that only a peer has. */
  TokenHistory getHistory();

  /** Raises the term and the history of {@code command} to those of the local log. */
  ReplicatedLog.Admission proposeCommand(TokenCommand command);

  /** Proposes a command without effect, for which no read waits. */
  void proposeBarrier(TokenCommand barrier);

  void readTokens(ReplicatedLog.ReadCallback callback);

  boolean isVisible(long index);
}
