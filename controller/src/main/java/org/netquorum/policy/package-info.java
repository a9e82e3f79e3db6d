/**
 * Chooses the quorum sizes of the four state classes and the leader's region. {@link
 * org.netquorum.policy.PolicyFunction} is the pure decision; {@link
 * org.netquorum.policy.PolicyRunner}, the entry class, measures and applies on the state thread. No
 * decision affects safety, which the replication layer enforces.
 */
@NullMarked
package org.netquorum.policy;

import org.jspecify.annotations.NullMarked;
