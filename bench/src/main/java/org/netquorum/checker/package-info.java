/**
 * Checks a recorded history against the promises P1 to P6. Each check reports a violation only if
 * no execution consistent with the recorded intervals satisfies the promise.
 */
@NullMarked
package org.netquorum.checker;

import org.jspecify.annotations.NullMarked;
