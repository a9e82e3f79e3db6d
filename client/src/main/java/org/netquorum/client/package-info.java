/**
 * The Java client. It owns the connections to the controllers, failover, retries, session tokens
 * and watches. {@link org.netquorum.client.NetquorumClient} is the entry class.
 */
@NullMarked
package org.netquorum.client;

import org.jspecify.annotations.NullMarked;
