/** The commands of {@code bin/netquorum}: argument parsing and output, without protocol logic. */
@NullMarked
package org.netquorum.cli;

import org.jspecify.annotations.NullMarked;
