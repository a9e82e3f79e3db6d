/** Evaluates link states for topology reads and watches, within their freshness bounds. */
@NullMarked
package org.netquorum.view.topology;

import org.jspecify.annotations.NullMarked;
