package org.netquorum.southbound.rules;

/**
 * A hop rule of a decision that is appended but not yet committed.
 *
 * @param hop its revision is the sequence number of the decision
 * @param term the term of the decision's block
 */
public record EarlyRule(HopRule hop, long term) {}
