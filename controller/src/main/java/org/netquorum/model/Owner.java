package org.netquorum.model;

/**
 * The controller process that may program a switch in {@code epoch}, since log entry {@code index}.
 */
public record Owner(int controllerId, long incarnation, long epoch, long index) {
  public static final Owner NONE = new Owner(0, 0, 0, 0);
}
