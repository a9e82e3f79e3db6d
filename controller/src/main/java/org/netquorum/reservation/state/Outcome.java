package org.netquorum.reservation.state;

/** The result of applying one attempt of a request. Ordinals are stored on disk. */
public enum Outcome {
  APPLIED,
  NOT_FOUND,
  ID_IN_USE,
  MATCH_IN_USE,
  NO_PATH,
  NO_CAPACITY,
  LABELS_EXHAUSTED,
  /**
   * The state differs from the one on which the attempt was computed; the origin computes again.
   */
  CONFLICT,
  /** The attempt is older than a tombstone of its id or than the retention horizon. */
  SUPERSEDED,
  /**
   * The history may have evicted the outcome of an earlier attempt, so this retry has no effect.
   */
  EXPIRED;

  /** Returns whether the outcome ends the request, so that no later attempt takes effect. */
  public boolean isFinal() {
    return this != CONFLICT && this != SUPERSEDED && this != EXPIRED;
  }
}
