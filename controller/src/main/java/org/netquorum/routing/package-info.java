/**
 * Minimum-delay path search over the links that are up and have capacity.
 *
 * <p>Preprocessing depends only on the inventory, and gives lower bounds. Link state and capacity
 * are read during each search, so a booking or a failure never invalidates an index.
 */
@NullMarked
package org.netquorum.routing;

import org.jspecify.annotations.NullMarked;
