/** Carries the confirmations of hops to the ingress owner, whose ingress rule waits for them. */
@NullMarked
package org.netquorum.southbound.confirmation;

import org.jspecify.annotations.NullMarked;
