/** Sends messages to one switch, and matches replies to requests, with their timeouts. */
@NullMarked
package org.netquorum.southbound.channel;

import org.jspecify.annotations.NullMarked;
