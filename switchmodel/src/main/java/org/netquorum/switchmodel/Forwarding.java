package org.netquorum.switchmodel;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one switch does with one packet.
 *
 * @param rules the matched rule of each table that the packet passed
 * @param meter the first meter that the packet passed
 * @param dropReason null exactly if there is an output
 */
public record Forwarding(
    List<FlowRule> rules,
    @Nullable Meter meter,
    List<Output> outputs,
    @Nullable DropReason dropReason) {

  /**
   * A copy of the packet that leaves the pipeline.
   *
   * @param port a port number, LOCAL, CONTROLLER or NORMAL
   * @param maxLength the number of bytes that a packet-in carries
   */
  public record Output(int port, Packet packet, int queueId, int maxLength) {}

  /** Why a packet has no output. */
  public enum DropReason {
    TABLE_MISS,
    /** The rules have no output, or only one to the input port. */
    NO_OUTPUT,
    /** Open vSwitch pushes or pops a label while the packet has a VLAN tag. */
    TAGGED_MPLS,
    BURST_TOO_SMALL,
    /** A TTL expires, or an action needs another label stack or VLAN tag than the packet has. */
    INVALID_HEADER
  }
}
