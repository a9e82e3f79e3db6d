package org.netquorum.consensus.core;

import java.util.List;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.log.LogPositions;

/** Reads the consensus thread's current state, which the state thread receives only later. */
public final class ConsensusInspector {
  private ConsensusInspector() {}

  public static LogAdministration.LogStatus getStatus(ConsensusModule log) {
    return log.getCore().getAdministration().getStatus();
  }

  public static List<Integer> getVoterIds(ConsensusModule log) {
    return log.getCore().createView().voterIds();
  }

  public static boolean hasNewerLog(ConsensusModule first, ConsensusModule second) {
    return LogPositions.isAfter(
        first.getCore().createView().votersPosition(),
        second.getCore().createView().votersPosition());
  }
}
