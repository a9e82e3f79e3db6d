package org.netquorum.model;

/**
 * A label-switched path. Packets cross directed link {@code links[i]} with label {@code labels[i]}.
 *
 * @param revision the sequence number of the decision that created this path
 * @param bookedMbps the largest bandwidth that the ingress may still admit to this path
 */
public record PathVersion(long revision, int[] links, int[] labels, long bookedMbps) {}
