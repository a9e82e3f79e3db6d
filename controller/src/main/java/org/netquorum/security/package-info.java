/** Certificates, TLS contexts and API tokens. */
@NullMarked
package org.netquorum.security;

import org.jspecify.annotations.NullMarked;
