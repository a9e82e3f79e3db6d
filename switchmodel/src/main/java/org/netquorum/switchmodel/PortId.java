package org.netquorum.switchmodel;

/** One port of one switch of a network. */
public record PortId(int switchIndex, int port) {}
