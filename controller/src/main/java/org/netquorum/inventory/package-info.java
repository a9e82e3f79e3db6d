/** The switches and links of the network, as immutable versions. */
@NullMarked
package org.netquorum.inventory;

import org.jspecify.annotations.NullMarked;
