/** Writes, sends and receives snapshots of the state machines. */
@NullMarked
package org.netquorum.consensus.snapshot;

import org.jspecify.annotations.NullMarked;
