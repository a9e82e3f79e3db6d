/** Carries entries from the leader through relays, and derives commits from acknowledgements. */
@NullMarked
package org.netquorum.consensus.replication;

import org.jspecify.annotations.NullMarked;
