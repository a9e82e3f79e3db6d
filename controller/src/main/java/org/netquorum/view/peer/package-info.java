/** What every part of the view uses: the clock, and the messages to and from other controllers. */
@NullMarked
package org.netquorum.view.peer;

import org.jspecify.annotations.NullMarked;
