/**
 * The reservation logic around the state machine: path planning, proposals and their retries,
 * replies, retirement and restoration. It runs on the state thread and does no I/O.
 */
@NullMarked
package org.netquorum.reservation;

import org.jspecify.annotations.NullMarked;
