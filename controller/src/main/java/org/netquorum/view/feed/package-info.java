/** Publishes what the owned switches report, and replicates these feeds between controllers. */
@NullMarked
package org.netquorum.view.feed;

import org.jspecify.annotations.NullMarked;
