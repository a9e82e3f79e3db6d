package org.netquorum.quorum;

/** How one member counts toward an election or commit quorum. */
public enum Participation {
  ABSENT,
  /** Unconfirmed, and its disk is known to have lost state. */
  DAMAGED,
  /** Its disk may have been rolled back. */
  UNCONFIRMED,
  CONFIRMED
}
