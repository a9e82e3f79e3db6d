package org.netquorum.switchmodel;

import java.util.List;

/** A group entry. A modification replaces the entry. */
record Group(Type type, List<Bucket> buckets) {
  /** The ordinals are OpenFlow's numbers. */
  enum Type {
    ALL,
    SELECT,
    INDIRECT,
    FAST_FAILOVER
  }

  record Bucket(int watchPort, List<Action> actions) {}
}
