/** Turns the events of the owned switches into the reports of the local feed. */
@NullMarked
package org.netquorum.view.publisher;

import org.jspecify.annotations.NullMarked;
