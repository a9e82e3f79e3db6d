package org.netquorum.model;

import org.jspecify.annotations.Nullable;

/**
 * A label-switched path. Packets cross directed link {@code links[i]} with label {@code labels[i]}.
 *
 * @param revision the sequence number of the decision that created this path
 * @param bookedMbps the largest bandwidth that the ingress may still admit to this path
 * @param segments null if the path has its own rule at each hop
 */
public record PathVersion(
    long revision, int[] links, int[] labels, long bookedMbps, @Nullable SegmentStack segments) {
  public PathVersion(long revision, int[] links, int[] labels, long bookedMbps) {
    this(revision, links, labels, bookedMbps, null);
  }
}
