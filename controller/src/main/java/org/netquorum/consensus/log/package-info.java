/** The local log, its cache, the encoding of entries, and the interfaces of its storage. */
@NullMarked
package org.netquorum.consensus.log;

import org.jspecify.annotations.NullMarked;
