/** The format, levels and destination of log messages, for every process. */
@NullMarked
package org.netquorum.logging;

import org.jspecify.annotations.NullMarked;
