package org.netquorum.openvswitch;

/** The two packet forwarding implementations of Open vSwitch. */
enum Datapath {
  USERSPACE("netdev"),
  KERNEL("system");

  /** The bridge's {@code datapath_type}. */
  final String type;

  Datapath(String type) {
    this.type = type;
  }
}
