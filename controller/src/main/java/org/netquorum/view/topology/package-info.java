/** The link and switch states that follow from the feeds, and their reads and watches. */
@NullMarked
package org.netquorum.view.topology;

import org.jspecify.annotations.NullMarked;
