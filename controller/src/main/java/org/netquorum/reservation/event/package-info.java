/**
 * The bounded history of changes, which each replica derives from the log and stores in its
 * snapshots (journal/event-history.md).
 */
@NullMarked
package org.netquorum.reservation.event;

import org.jspecify.annotations.NullMarked;
