package org.netquorum.model;

/**
 * The replicas that hold a write before it is acknowledged, and the replicas that a read consults.
 */
public record QuorumSize(int write, int read) {}
