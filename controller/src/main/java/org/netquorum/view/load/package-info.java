/** Polls, replicates and reads link utilization. */
@NullMarked
package org.netquorum.view.load;

import org.jspecify.annotations.NullMarked;
