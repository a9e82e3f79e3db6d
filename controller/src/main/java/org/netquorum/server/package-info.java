/** Assembles one controller process from the protocol packages, the adapters and the API. */
@NullMarked
package org.netquorum.server;

import org.jspecify.annotations.NullMarked;
