package org.netquorum.emulator;

import io.netty.buffer.ByteBuf;
import org.netquorum.switchmodel.MultipartReply;
import org.netquorum.switchmodel.OpenFlow;

/** Answers the multipart requests for the ports of a switch. */
final class PortQueries {
  private static final int PACKET_BYTES = 1000;

  private PortQueries() {}

  /** Writes the 64-byte {@code ofp_port}. */
  static void writePort(ByteBuf output, EmulatedSwitch device, int port) {
    long speedMbps = device.ports.getSpeedMbps(port);
    // A speed that the 32-bit field cannot hold is reported as 0, which means unknown.
    int speedKbps = speedMbps * 1000 > 0xffffffffL ? 0 : (int) (speedMbps * 1000);
    output.writeInt(port).writeInt(0);
    // A locally administered MAC address, and padding.
    output.writeByte(2).writeMedium(device.index).writeShort(port).writeShort(0);
    OpenFlow.writeText(output, port == OpenFlow.PORT_LOCAL ? "local" : "p" + port, 16);
    // The state is LIVE or LINK_DOWN.
    output.writeInt(0).writeInt(device.ports.isUp(port) ? 4 : 1);
    output.writeZero(16).writeInt(speedKbps).writeInt(speedKbps);
  }

  static void writePorts(EmulatedSwitch device, MultipartReply reply) {
    writePort(reply.startEntry(64), device, OpenFlow.PORT_LOCAL);
    for (int port : device.ports.listPorts().toArray()) {
      writePort(reply.startEntry(64), device, port);
    }
  }

  static void writePortStatistics(EmulatedSwitch device, int selectedPort, MultipartReply reply) {
    EmulatedNetwork network = device.network;
    long nowNanos = System.nanoTime();
    for (int link : network.inventory.getOutgoingLinks(device.index)) {
      int port = network.inventory.getSourcePort(link);
      if (selectedPort == OpenFlow.ANY || selectedPort == port) {
        long receivedBytes = network.traffic.counters.getReceivedBytes(link, nowNanos);
        long transmittedBytes = network.traffic.counters.getTransmittedBytes(link, nowNanos);
        ByteBuf output = reply.startEntry(112);
        output.writeInt(port).writeInt(0);
        output.writeLong(receivedBytes / PACKET_BYTES).writeLong(transmittedBytes / PACKET_BYTES);
        output.writeLong(receivedBytes).writeLong(transmittedBytes).writeZero(64);
        OpenFlow.writeDuration(output, network.traffic.counters.getDurationNanos(link, nowNanos));
      }
    }
  }
}
