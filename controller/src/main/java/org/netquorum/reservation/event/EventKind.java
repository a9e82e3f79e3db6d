package org.netquorum.reservation.event;

import java.util.List;

/** What an event says. The API has the same names. Ordinals are stored on disk. */
public enum EventKind {
  RESERVED,
  RESIZED,
  REVISED,
  MOVED,
  PROMOTED,
  STANDBY_CHANGED,
  DOWN,
  RESTORED,
  RELEASED,
  LINK_FAILED,
  LINK_ADDED,
  LINK_CHANGED,
  LINK_REMOVED,
  SWITCH_ADDED,
  SWITCH_CHANGED,
  SWITCH_REMOVED,
  INVENTORY_LOADED,
  DRAIN_STARTED,
  DRAIN_ENDED,
  TOKEN_CREATED,
  TOKEN_REVOKED,
  TENANT_ADDED,
  TENANT_CHANGED,
  TENANT_REMOVED,
  UPGRADE_FINALIZED;

  public static final List<EventKind> ALL = List.of(values());

  public boolean isOfReservation() {
    return compareTo(RELEASED) <= 0;
  }

  public boolean isOfTenant() {
    return this == TENANT_ADDED || this == TENANT_CHANGED || this == TENANT_REMOVED;
  }

  public boolean isOfToken() {
    return this == TOKEN_CREATED || this == TOKEN_REVOKED;
  }
}
