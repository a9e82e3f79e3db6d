/** The leader's changes of members, drains and quorum sizes. */
@NullMarked
package org.netquorum.consensus.reconfiguration;

import org.jspecify.annotations.NullMarked;
