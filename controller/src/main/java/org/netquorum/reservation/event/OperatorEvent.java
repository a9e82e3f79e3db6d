package org.netquorum.reservation.event;

import org.netquorum.reservation.wire.EventDetails;

/**
 * A change of the inventory, a drain, a token, a tenant or the cluster version.
 *
 * @param name of the token or tenant; otherwise empty
 * @param link a directed link, or {@link EventHistory#NO_LINK}
 */
public record OperatorEvent(EventKind kind, String name, int link, EventDetails details) {}
