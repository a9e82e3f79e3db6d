/** What protocol classes need from the process that runs them. */
@NullMarked
package org.netquorum.runtime;

import org.jspecify.annotations.NullMarked;
