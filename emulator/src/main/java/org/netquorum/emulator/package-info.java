/** OpenFlow 1.3 switch emulation, its control service, and the client of that service. */
@NullMarked
package org.netquorum.emulator;

import org.jspecify.annotations.NullMarked;
