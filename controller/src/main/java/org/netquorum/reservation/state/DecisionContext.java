package org.netquorum.reservation.state;

import org.netquorum.model.DecisionCause;

/**
 * The cause and the actor of a decision.
 *
 * @param link the directed link that caused it, or {@link #NO_LINK}
 * @param controllerId the controller that proposed it, or 0 for the leader's own decision
 * @param tokenId the token of the caller, or 0 if no caller asked for it
 */
public record DecisionContext(DecisionCause cause, int link, int controllerId, long tokenId) {
  public static final int NO_LINK = -1;
  public static final DecisionContext UNKNOWN =
      new DecisionContext(DecisionCause.UNKNOWN, NO_LINK, 0, 0);
}
