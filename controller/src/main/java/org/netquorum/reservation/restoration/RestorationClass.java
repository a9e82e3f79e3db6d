package org.netquorum.reservation.restoration;

/** The queues of {@link Restorer}. {@link PathHealth#selectClass} assigns a record to one. */
enum RestorationClass {
  /** The path is broken by a failure that lasts. */
  BROKEN,
  /** The path is broken only by links that keep returning. */
  FLAPPING,
  /** The path is suspect, or cannot be installed. */
  MOVE,
  /** The record has no path. */
  DOWN,
  /** The standby path is missing or broken. */
  PROTECTION,
  /** The path works, but may be longer than necessary. Only {@link Reoptimizer} selects these. */
  IMPROVEMENT
}
