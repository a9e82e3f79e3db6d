/** Quorum arithmetic: sizes, their safety conditions, and counting over one or two member sets. */
@NullMarked
package org.netquorum.quorum;

import org.jspecify.annotations.NullMarked;
