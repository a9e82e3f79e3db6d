/**
 * Stores and replicates the feeds of switch reports, and keeps the link and switch tables that
 * follow from them.
 */
@NullMarked
package org.netquorum.view.feed;

import org.jspecify.annotations.NullMarked;
