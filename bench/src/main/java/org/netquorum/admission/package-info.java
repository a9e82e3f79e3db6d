/**
 * The offline reference for admission: constrained shortest path, applied to one write at a time.
 */
@NullMarked
package org.netquorum.admission;

import org.jspecify.annotations.NullMarked;
