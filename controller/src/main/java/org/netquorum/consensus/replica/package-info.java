/** The state that all roles share, and its channels to the state machines. */
@NullMarked
package org.netquorum.consensus.replica;

import org.jspecify.annotations.NullMarked;
