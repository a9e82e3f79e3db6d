/** What topology and load reads share: scopes, session tokens, age labels and encoding. */
@NullMarked
package org.netquorum.view.read;

import org.jspecify.annotations.NullMarked;
