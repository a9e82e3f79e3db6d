package org.netquorum.consensus.simulation;

/** What the disk of a founding member holds before its first boot. */
public enum BootstrapMode {
  /** A configuration entry at index 1, as in a cluster that release 0.1.0 created. */
  LOG_ENTRY,
  /** A snapshot at index 1, as {@code init} writes. */
  SNAPSHOT
}
