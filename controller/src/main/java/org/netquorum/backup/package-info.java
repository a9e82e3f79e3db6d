/** The backup file, and the first state of a cluster, which is empty or restored from a backup. */
@NullMarked
package org.netquorum.backup;

import org.jspecify.annotations.NullMarked;
