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
  /** The attempt is older than the fence index of its id. */
  SUPERSEDED,
  /**
   * The history may have evicted the outcome of an earlier attempt, so this retry has no effect.
   */
  EXPIRED,
  REVISION_MISMATCH,
  /** An earlier release named this reserve in its {@code cancel_request_id}. */
  CANCELLED,
  /** The new record or path would exceed the {@link MemoryBudget}. */
  STATE_FULL,
  /**
   * The request may fit once a switch has confirmed that it sends no more for a released, shrunk or
   * lost reservation.
   */
  RELEASE_UNCONFIRMED,
  /** The caller's token has no room in the {@link RequestMemory}. */
  REQUEST_MEMORY_FULL,
  /** See {@link ReplicaState#findConflictingId}. */
  MATCH_CONFLICT,
  /** The match has nested prefixes with another one, and its source may have WRONG-55. */
  NESTED_PREFIXES,
  /** See {@link ReplicaState#findEgressConflict}. */
  EGRESS_IN_USE,
  /** Like {@code EGRESS_IN_USE}, but the other record is released. */
  EGRESS_UNCONFIRMED,
  /** The reservation would take bandwidth with a priority that the caller's token lacks. */
  PRIORITY_DENIED,
  /** The id belongs to another tenant than the caller's, so the attempt raises no fence. */
  FOREIGN_ID,
  ENDPOINT_DENIED,
  QUOTA_EXCEEDED;

  /** Returns whether the outcome ends the request, so that no later attempt takes effect. */
  public boolean isFinal() {
    return this != CONFLICT
        && this != SUPERSEDED
        && this != EXPIRED
        && this != RELEASE_UNCONFIRMED
        && this != EGRESS_UNCONFIRMED
        && this != FOREIGN_ID
        && this != REQUEST_MEMORY_FULL;
  }
}
