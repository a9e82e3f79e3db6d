package org.netquorum.reservation.event;

/** A page whose first {@code length} bytes do not change while its {@link EventCapture} is open. */
record CapturedPage(byte[] data, int length) {}
