/** The file format that connects {@code bench} and {@code check}; see {@code history.proto}. */
@NullMarked
package org.netquorum.history;

import org.jspecify.annotations.NullMarked;
