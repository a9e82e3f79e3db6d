package org.netquorum.consensus.read;

/** The earlier changes of a key that the local state is known to include after a read. */
public enum ReadCoverage {
  /** The read failed. */
  NONE,
  /** Those that W replicas held. */
  VISIBLE,
  /** Those that a majority held. */
  COMMITTED
}
