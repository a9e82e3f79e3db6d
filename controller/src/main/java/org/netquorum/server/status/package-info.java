/** What a controller knows to be wrong with the cluster, for the status, metrics and log. */
@NullMarked
package org.netquorum.server.status;

import org.jspecify.annotations.NullMarked;
