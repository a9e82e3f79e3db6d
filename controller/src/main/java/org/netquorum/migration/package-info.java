/** Reads the log entries of earlier releases. Only the server's assembly depends on it. */
@NullMarked
package org.netquorum.migration;

import org.jspecify.annotations.NullMarked;
