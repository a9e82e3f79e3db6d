/** The generated messages and stubs of the public API, and the gRPC form of its errors. */
package org.netquorum.api;
