/**
 * The deterministic state machine of the reservation class: inventory, records, bookings and
 * labels.
 */
@NullMarked
package org.netquorum.reservation.state;

import org.jspecify.annotations.NullMarked;
