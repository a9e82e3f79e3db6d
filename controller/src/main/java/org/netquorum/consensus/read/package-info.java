/** Linearizable reads by quorum, and the granting of leases for small read quorums. */
@NullMarked
package org.netquorum.consensus.read;

import org.jspecify.annotations.NullMarked;
