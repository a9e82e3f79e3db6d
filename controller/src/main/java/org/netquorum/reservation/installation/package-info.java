/** The logged confirmations of installed revisions, and the replies that wait for them. */
@NullMarked
package org.netquorum.reservation.installation;

import org.jspecify.annotations.NullMarked;
