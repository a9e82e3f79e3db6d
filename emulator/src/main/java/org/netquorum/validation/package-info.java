/** Checks of option and field values that several tools share. */
@NullMarked
package org.netquorum.validation;

import org.jspecify.annotations.NullMarked;
