/** The subset of OpenFlow 1.3 that the controller uses: messages, their codec and the listener. */
@NullMarked
package org.netquorum.southbound.openflow;

import org.jspecify.annotations.NullMarked;
