package org.netquorum.model;

/**
 * A rule at the target of a directed link that drops all its labelled packets. It stops the retired
 * paths of an ingress that cannot confirm (journal/port-gates.md).
 *
 * <pre>
 * OPEN -> CLOSING -> CLOSED -> OPENING -> OPEN
 * </pre>
 *
 * <p>{@code CLOSING} may also become {@code OPENING}, and every state may become {@code CLOSING}.
 *
 * @param number the sequence number of the decision that last made it {@code CLOSING} or {@code
 *     OPENING}. A report counts only for the number that it names
 */
public record Gate(int link, State state, long number) {
  /** Ordinals are stored on disk. */
  public enum State {
    OPEN,
    CLOSING,
    /** The target has confirmed the rule. */
    CLOSED,
    /** The source has confirmed that no earlier ingress rule outputs on the link. */
    OPENING
  }

  /** Returns whether the target must hold the rule, and no ingress rule may output on the link. */
  public boolean needsRule() {
    return state == State.CLOSING || state == State.CLOSED;
  }

  /** Returns whether a report of {@code reachedState} for {@code reportedNumber} changes it. */
  public boolean awaitsReport(long reportedNumber, State reachedState) {
    return number == reportedNumber
        && switch (reachedState) {
          case CLOSED -> state == State.CLOSING;
          case OPENING -> needsRule();
          case OPEN -> state == State.OPENING;
          case CLOSING -> false;
        };
  }
}
