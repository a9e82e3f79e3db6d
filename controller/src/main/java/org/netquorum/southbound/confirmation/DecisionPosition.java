package org.netquorum.southbound.confirmation;

/** A decision in the log of the leader of {@code term}. It need not be committed. */
public record DecisionPosition(long term, long sequence) {
  /** Returns whether a controller at this position has seen that decision, or a later term. */
  public boolean hasReached(DecisionPosition other) {
    return term > other.term || (term == other.term && sequence >= other.sequence);
  }
}
