/** Starts, stops and injects faults into a cluster of processes on one machine. */
@NullMarked
package org.netquorum.local;

import org.jspecify.annotations.NullMarked;
