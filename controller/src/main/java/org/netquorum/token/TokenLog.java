package org.netquorum.token;

import java.util.List;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.token.wire.TokenCommand;

/** The replicated log as the tokens use it, with the contracts of {@link ReplicatedLog}. */
public interface TokenLog {
  boolean isReady();

  /** Returns the voters of the newest membership that this controller knows, which may be old. */
  List<Integer> getVoterIds();

  /** Returns the voters and the controllers that are joining or leaving. */
  List<Integer> getMemberIds();

  /** Raises the term of {@code command} to that of the last applied entry. */
  ReplicatedLog.Admission proposeCommand(TokenCommand command);

  /** Proposes a command without effect, for which no read waits. */
  void proposeBarrier(TokenCommand barrier);

  void readTokens(ReplicatedLog.ReadCallback callback);

  boolean isVisible(long index);
}
