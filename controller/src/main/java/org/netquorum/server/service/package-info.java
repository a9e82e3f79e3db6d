/**
 * The gRPC services. Each validates a request, passes it to the thread that owns the state, and
 * encodes the reply.
 */
@NullMarked
package org.netquorum.server.service;

import org.jspecify.annotations.NullMarked;
