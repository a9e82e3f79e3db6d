/** Merges an operator's update into the inventory, and proposes the change. */
@NullMarked
package org.netquorum.reservation.inventory;

import org.jspecify.annotations.NullMarked;
