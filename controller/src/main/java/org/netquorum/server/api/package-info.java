/**
 * The API port: gRPC, its HTTP/JSON form, authorization, request limits, metrics and the web page.
 * It knows the services only as {@link io.grpc.BindableService}s.
 */
@NullMarked
package org.netquorum.server.api;

import org.jspecify.annotations.NullMarked;
