package org.netquorum.southbound.openflow;

/** The actions with which a switch pushes the first label and pops the last one. */
public enum Dialect {
  STANDARD,

  /**
   * The Linux datapath drops a VLAN-tagged packet at an MPLS push or pop, and one with two tags at
   * a swap, so Nicira actions remove the tags before that action and restore them after it.
   */
  OPEN_VSWITCH;

  static Dialect fromDescription(String manufacturer, String hardware) {
    return manufacturer.startsWith("Nicira") || hardware.startsWith("Open vSwitch")
        ? OPEN_VSWITCH
        : STANDARD;
  }
}
