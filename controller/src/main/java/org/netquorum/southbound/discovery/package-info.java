/**
 * Finds the cables that the inventory lacks, on request. It reads and suggests, and changes no
 * replicated state.
 */
@NullMarked
package org.netquorum.southbound.discovery;

import org.jspecify.annotations.NullMarked;
