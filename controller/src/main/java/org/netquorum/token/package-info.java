/**
 * The API tokens as replicated state: their changes, their import from {@code tokens.json}, and
 * what a controller may assume about them while it has no leader (journal/replicated-tokens.md).
 */
@NullMarked
package org.netquorum.token;

import org.jspecify.annotations.NullMarked;
