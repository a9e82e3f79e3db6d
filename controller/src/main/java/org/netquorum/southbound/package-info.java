/**
 * Keeps the switches that this controller owns equal to the reservation state: connections,
 * fencing, reconciliation and ingress-last installation. The classes do no I/O themselves, and run
 * on the switch thread unless they state otherwise.
 */
@NullMarked
package org.netquorum.southbound;

import org.jspecify.annotations.NullMarked;
