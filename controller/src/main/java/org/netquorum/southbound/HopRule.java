package org.netquorum.southbound;

import org.netquorum.southbound.openflow.FlowRule;

/**
 * The transit or egress rule of one hop of a path.
 *
 * @param source the ingress switch of the path
 * @param awaited whether the ingress may be waiting for this hop's confirmation
 */
record HopRule(FlowRule rule, int slot, long pathRevision, int hop, int source, boolean awaited) {}
