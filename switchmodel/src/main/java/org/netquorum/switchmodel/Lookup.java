package org.netquorum.switchmodel;

/** The state by which a switch forwards a packet. */
public enum Lookup {
  /** The current tables, which the first packet of a flow sees. */
  TABLES,

  /** The tables at the start of the last complete revalidation round, which an active flow sees. */
  CACHE
}
