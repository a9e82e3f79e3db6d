package org.netquorum.southbound.rules;

/**
 * A hop rule of a decision that is appended but not yet committed.
 *
 * @param rule its path revision is the sequence number of the decision
 * @param link the directed link that ends at the rule's switch
 * @param term the term of the decision's block
 * @param epoch the epoch in which this controller owns the switch
 */
public record EarlyRule(HopRule rule, int link, long term, long epoch) {}
