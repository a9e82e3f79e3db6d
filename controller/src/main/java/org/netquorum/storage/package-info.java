/** The data directory: manifest, log segments and snapshot. docs/storage.md has the formats. */
@NullMarked
package org.netquorum.storage;

import org.jspecify.annotations.NullMarked;
