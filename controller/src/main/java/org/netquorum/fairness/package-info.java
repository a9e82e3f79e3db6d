/** Divides a controller's limited resources among its API clients. */
@NullMarked
package org.netquorum.fairness;

import org.jspecify.annotations.NullMarked;
