/** Netty adapters: the state threads, the process clock, peer connections and failure detection. */
@NullMarked
package org.netquorum.transport;

import org.jspecify.annotations.NullMarked;
