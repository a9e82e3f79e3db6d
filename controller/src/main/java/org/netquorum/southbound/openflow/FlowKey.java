package org.netquorum.southbound.openflow;

/** Identifies a rule on a switch. An addition replaces the rule with the same key atomically. */
public record FlowKey(int table, int priority, FlowMatch match) {}
