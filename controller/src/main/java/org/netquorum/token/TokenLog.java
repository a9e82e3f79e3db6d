package org.netquorum.token;

import java.util.List;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.token.wire.TokenCommand;

/** The replicated log as the tokens use it, with the contracts of {@link ReplicatedLog}. */
public interface TokenLog {
  boolean isReady();

  /** Returns the voters of the newest configuration in the local log, which may be old. */
  List<Integer> getVoterIds();

  ReplicatedLog.Admission proposeCommand(TokenCommand command);

  void readTokens(ReplicatedLog.ReadCallback callback);

  boolean isVisible(long index);
}
