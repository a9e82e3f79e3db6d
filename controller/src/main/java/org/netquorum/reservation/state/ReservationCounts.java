package org.netquorum.reservation.state;

/** The reservations that exist, those that are down, and the records that await their ingress. */
public record ReservationCounts(int total, int down, int unconfirmed) {}
