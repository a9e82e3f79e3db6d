package org.netquorum.southbound;

/** Protocol bugs that the fakes induce in the production classes, by forging or hiding inputs. */
public enum SeededBug {
  NONE,
  /** A forged role reply makes the controller continue without the switch's answer. */
  WRITE_BEFORE_ROLE_REPLY,
  /** Forged hop confirmations make the controller write the ingress rule first. */
  INGRESS_FIRST,
  /** The ownership read returns the local state without consulting a quorum. */
  SKIP_OWNERSHIP_READ,
  /** Every committed index counts as visible. */
  SKIP_VISIBILITY,
  /** Errors are hidden, so a barrier reply counts as success. */
  BARRIER_MEANS_SUCCESS
}
