/** The backup file, and the first state of a cluster that is restored from one. */
@NullMarked
package org.netquorum.backup;

import org.jspecify.annotations.NullMarked;
