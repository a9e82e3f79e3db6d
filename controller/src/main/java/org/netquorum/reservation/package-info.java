/**
 * What writes, restoration and inventory changes share: path planning, access to the log, limits
 * and counters. The reservation logic runs on the state thread and does no I/O.
 */
@NullMarked
package org.netquorum.reservation;

import org.jspecify.annotations.NullMarked;
