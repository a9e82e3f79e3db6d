/** Assembles the reservation logic; {@code ReservationManager} is its entry class. */
@NullMarked
package org.netquorum.reservation.manager;

import org.jspecify.annotations.NullMarked;
