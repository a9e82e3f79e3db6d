/** Imports, writes and generates topologies. */
@NullMarked
package org.netquorum.topologyfile;

import org.jspecify.annotations.NullMarked;
