package org.netquorum.southbound;

/**
 * A hop rule that an appended, uncommitted log entry is expected to create.
 *
 * @param rule its path revision is the index of the entry; its slot is unknown
 * @param link the directed link that ends at the rule's switch
 * @param term the term of the entry
 * @param epoch the epoch in which this controller owns the switch
 */
record PredictedRule(HopRule rule, int link, long term, long epoch) {}
