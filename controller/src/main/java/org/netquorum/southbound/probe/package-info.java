/**
 * Verifies the cabling of the inventory's links with probes that the far switch stamps and returns.
 * Everything here runs on the switch thread.
 */
@NullMarked
package org.netquorum.southbound.probe;

import org.jspecify.annotations.NullMarked;
