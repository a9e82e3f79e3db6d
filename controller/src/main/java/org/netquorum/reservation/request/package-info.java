/**
 * The origin's side of a reserve, resize or release: its queue, path search, attempts and reply.
 * {@code Write} is the state machine of one call, and {@code WriteDispatcher} delivers its events.
 */
@NullMarked
package org.netquorum.reservation.request;

import org.jspecify.annotations.NullMarked;
