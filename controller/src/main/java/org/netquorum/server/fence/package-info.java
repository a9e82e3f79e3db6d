/** The record of what was applied when, from which the fences of writes are made. */
@NullMarked
package org.netquorum.server.fence;

import org.jspecify.annotations.NullMarked;
