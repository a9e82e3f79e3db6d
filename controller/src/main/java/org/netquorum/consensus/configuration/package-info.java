/** Members, incarnations and quorum sizes, as the log records them. */
@NullMarked
package org.netquorum.consensus.configuration;

import org.jspecify.annotations.NullMarked;
