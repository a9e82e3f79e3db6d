/** Immutable values and the clock and peer interfaces that all other packages share. */
@NullMarked
package org.netquorum.model;

import org.jspecify.annotations.NullMarked;
