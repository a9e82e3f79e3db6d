/**
 * The leader's admission: it receives the proposals of all controllers, decides each once, and
 * appends the decisions to the log in blocks.
 */
@NullMarked
package org.netquorum.reservation.admission;

import org.jspecify.annotations.NullMarked;
