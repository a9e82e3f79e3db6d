/**
 * Classifies the rules of other writers in netquorum's tables, and plans their move to the handoff
 * table.
 */
@NullMarked
package org.netquorum.southbound.foreign;

import org.jspecify.annotations.NullMarked;
