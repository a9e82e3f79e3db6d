/** The settings of a controller process, and the JSON files that hold settings. */
@NullMarked
package org.netquorum.config;

import org.jspecify.annotations.NullMarked;
