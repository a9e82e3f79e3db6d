package org.netquorum.consensus.log;

/** The current term, and the candidate that received this controller's vote in it, or id 0. */
public record Vote(long term, int candidateId, long candidateIncarnation) {
  public static final Vote NONE = new Vote(0, 0, 0);
}
