package org.netquorum.consensus.replica;

import java.util.Comparator;
import java.util.List;

/**
 * Which controllers this one prefers as the leader. Controllers may disagree on the order, so a
 * candidate states its own rank, and of any two candidates exactly one precedes the other.
 */
public final class CandidateOrder implements Comparator<Integer> {
  private List<Integer> rankedIds = List.of();

  public void setRankedIds(List<Integer> controllerIds) {
    rankedIds = List.copyOf(controllerIds);
  }

  /** Returns 0 for the best controller, and the highest value for one that is not ranked. */
  public int getRank(int controllerId) {
    int index = rankedIds.indexOf(controllerId);
    return index < 0 ? Integer.MAX_VALUE : index;
  }

  /** Returns whether a candidate that states {@code rank} is preferred to {@code otherId}. */
  public boolean isPreferred(int candidateId, int rank, int otherId) {
    return rank == getRank(otherId) ? candidateId < otherId : rank < getRank(otherId);
  }

  @Override
  public int compare(Integer firstId, Integer secondId) {
    int order = Integer.compare(getRank(firstId), getRank(secondId));
    return order != 0 ? order : firstId.compareTo(secondId);
  }
}
