/**
 * The interfaces, options and timing of the replicated log of the strong classes: Raft with
 * incarnations, resizable read and write quorums, and regional relays. The subpackages implement it
 * without I/O; {@code core.ConsensusModule} is the entry point.
 */
@NullMarked
package org.netquorum.consensus;

import org.jspecify.annotations.NullMarked;
