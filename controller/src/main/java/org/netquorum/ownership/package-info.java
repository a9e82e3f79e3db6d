/** The replicated owner and epoch of each switch, and the logic that assigns owners. */
@NullMarked
package org.netquorum.ownership;

import org.jspecify.annotations.NullMarked;
