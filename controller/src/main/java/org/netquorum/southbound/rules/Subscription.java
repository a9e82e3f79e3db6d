package org.netquorum.southbound.rules;

import org.netquorum.southbound.confirmation.DecisionPosition;

/**
 * The use of a rule by one path. Unless {@code priority} is {@code CONFIRMED}, the path's ingress
 * needs a confirmation.
 *
 * @param controllerId the owner of the ingress
 * @param decision the one that made the path
 * @param isRequested see {@link TableEntry#isRequested}
 */
public record Subscription(
    int controllerId, DecisionPosition decision, EntryPriority priority, boolean isRequested) {}
