/**
 * What replies say about installation: the direct notice that answers a write after one commit, and
 * the waits that keep every later reply consistent with it.
 */
@NullMarked
package org.netquorum.reservation.installation;

import org.jspecify.annotations.NullMarked;
