/** Members, incarnations and quorum sizes, and their changes. */
@NullMarked
package org.netquorum.consensus.configuration;

import org.jspecify.annotations.NullMarked;
