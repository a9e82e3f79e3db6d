/**
 * The roles and their transitions, and the module that connects them to threads, peers and
 * operators.
 */
@NullMarked
package org.netquorum.consensus.core;

import org.jspecify.annotations.NullMarked;
