/**
 * The parts of an election beside the vote: bootstrap, catch-up of candidates, diagnosis and
 * leadership transfer.
 */
@NullMarked
package org.netquorum.consensus.election;

import org.jspecify.annotations.NullMarked;
