/**
 * The replicated log of the strong classes: Raft with incarnations, resizable read and write
 * quorums, and regional relays. It does no I/O; {@code ConsensusModule} is the entry point.
 */
@NullMarked
package org.netquorum.consensus;

import org.jspecify.annotations.NullMarked;
