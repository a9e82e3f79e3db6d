/** Creates the configuration, credentials and data directories of a cluster. */
@NullMarked
package org.netquorum.init;

import org.jspecify.annotations.NullMarked;
