/**
 * Watch streams of the strong classes. A watcher pulls from a bounded buffer, so it cannot slow the
 * log.
 */
@NullMarked
package org.netquorum.server.watch;

import org.jspecify.annotations.NullMarked;
