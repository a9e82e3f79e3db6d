/** The values, and the interfaces of state tables and listeners, that all other packages share. */
@NullMarked
package org.netquorum.model;

import org.jspecify.annotations.NullMarked;
