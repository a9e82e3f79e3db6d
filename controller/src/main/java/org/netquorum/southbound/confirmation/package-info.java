/**
 * Knows what an ingress waits for: the confirmations of its hops, and the revalidation of its flow
 * cache.
 */
@NullMarked
package org.netquorum.southbound.confirmation;

import org.jspecify.annotations.NullMarked;
