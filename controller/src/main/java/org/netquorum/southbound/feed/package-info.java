/**
 * Follows the replicated state on the state thread, and passes the rules of the owned switches to
 * the switch thread.
 */
@NullMarked
package org.netquorum.southbound.feed;

import org.jspecify.annotations.NullMarked;
