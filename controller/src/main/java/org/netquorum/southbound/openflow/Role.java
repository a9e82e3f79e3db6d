package org.netquorum.southbound.openflow;

/** The role of a connection. Ordinals are the values of {@code ofp_controller_role}. */
public enum Role {
  NO_CHANGE,
  EQUAL,
  MASTER,
  SLAVE
}
