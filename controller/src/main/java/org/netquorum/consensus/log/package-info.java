/** The local log, its cache, and the interfaces of its storage. */
@NullMarked
package org.netquorum.consensus.log;

import org.jspecify.annotations.NullMarked;
