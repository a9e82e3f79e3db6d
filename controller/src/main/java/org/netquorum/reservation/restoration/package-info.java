/** Finds the reservations whose path has failed, and proposes new paths. */
@NullMarked
package org.netquorum.reservation.restoration;

import org.jspecify.annotations.NullMarked;
