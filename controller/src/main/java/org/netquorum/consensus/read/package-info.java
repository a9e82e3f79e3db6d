/** Linearizable reads by quorum, and the leases of small read quorums. */
@NullMarked
package org.netquorum.consensus.read;

import org.jspecify.annotations.NullMarked;
