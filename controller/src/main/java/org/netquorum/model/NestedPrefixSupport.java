package org.netquorum.model;

/** Whether a switch describes itself as one that forwards nested prefixes correctly (WRONG-55). */
public enum NestedPrefixSupport {
  /** The owner of the last report has not read the switch's description. */
  UNKNOWN,
  SUPPORTED,
  UNSUPPORTED
}
