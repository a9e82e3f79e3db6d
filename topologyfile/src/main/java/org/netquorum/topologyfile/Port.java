package org.netquorum.topologyfile;

import org.netquorum.api.LinkOrBuilder;

/** One end of a link; {@code number} is 0 while the port is not known. */
record Port(String switchId, int number) {
  static Port getSource(LinkOrBuilder link) {
    return new Port(link.getSource(), link.getSourcePort());
  }

  static Port getTarget(LinkOrBuilder link) {
    return new Port(link.getTarget(), link.getTargetPort());
  }
}
