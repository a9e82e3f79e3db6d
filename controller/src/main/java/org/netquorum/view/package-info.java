/**
 * The weak state classes: link states and link load, replicated from each switch's owner and
 * labeled with their age. {@link org.netquorum.view.NetworkView} is the entry class. All state
 * belongs to the switch thread, unless a member says otherwise.
 */
@NullMarked
package org.netquorum.view;

import org.jspecify.annotations.NullMarked;
