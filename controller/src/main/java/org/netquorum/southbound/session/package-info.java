/** The OpenFlow sessions: handshake, fencing by epoch, and monitoring of owned switches. */
@NullMarked
package org.netquorum.southbound.session;

import org.jspecify.annotations.NullMarked;
