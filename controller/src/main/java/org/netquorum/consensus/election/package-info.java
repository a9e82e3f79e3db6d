/** Decides who may lead: confirmation after a boot, the order of candidates, and transfers. */
@NullMarked
package org.netquorum.consensus.election;

import org.jspecify.annotations.NullMarked;
