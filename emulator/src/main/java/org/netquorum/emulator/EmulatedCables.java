package org.netquorum.emulator;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.Ranges;
import org.netquorum.emulator.wire.CableChange;
import org.netquorum.emulator.wire.CableChange.Loss;
import org.netquorum.emulator.wire.CableEnd;
import org.netquorum.emulator.wire.Frame;
import org.netquorum.inventory.Inventory;
import org.netquorum.switchmodel.Cabling;
import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.OpenFlow;
import org.netquorum.switchmodel.Packet;
import org.netquorum.switchmodel.PortId;

/** Carries the packets of one process over the cables of the whole network. */
final class EmulatedCables {
  /** The delay of a cable that the topology lacks. */
  private static final long DEFAULT_DELAY_MICROS = 10;

  final Cabling cabling = new Cabling(this::findDeclaredPeer);

  private final EmulatedNetwork network;
  private final Inventory inventory;

  EmulatedCables(EmulatedNetwork network, Inventory inventory) {
    this.network = network;
    this.inventory = inventory;
  }

  /** Has the far end receive {@code packet} after the delay of the sender's link. */
  void transmitPacket(PortId sender, Packet packet) {
    if (cabling.carriesPacket(sender, packet)) {
      PortId receiver = cabling.getPeer(sender);
      int link = inventory.findLink(sender.switchIndex(), sender.port());
      network.runtime.schedule(
          link < 0 ? DEFAULT_DELAY_MICROS : inventory.getDelayMicros(link),
          () -> deliverPacket(receiver.switchIndex(), packet.copyForPort(receiver.port())));
    }
  }

  void receiveFrame(Frame frame) {
    deliverPacket(
        network.getHostedSwitch(frame.getSwitchIndex()).index,
        Packet.parseFrame(Unpooled.wrappedBuffer(frame.getData().asReadOnlyByteBuffer()))
            .setField(Field.IN_PORT, frame.getPort())
            .setHopCount(frame.getHopCount()));
  }

  void applyChange(CableChange change) {
    PortId end = resolveEnd(change.getEnd());
    switch (change.getChangeCase()) {
      case SWAP_WITH -> cabling.swapCables(end, resolveEnd(change.getSwapWith()));
      case ADD_CABLE_TO -> cabling.addCable(end, resolveEnd(change.getAddCableTo()));
      case REMOVE_CABLE -> {
        if (findDeclaredPeer(end) != null || findDeclaredPeer(cabling.getPeer(end)) != null) {
          throw new IllegalArgumentException(
              "the cable in port " + end.port() + " belongs to a link of the topology");
        }
        cabling.removeCable(end);
      }
      case LOSS -> {
        Loss loss = change.getLoss();
        cabling.setDropping(cabling.getPeer(end), loss == Loss.RECEIVED || loss == Loss.BOTH);
        cabling.setDropping(end, loss == Loss.SENT || loss == Loss.BOTH);
      }
      case MTU_BYTES -> {
        Ranges.requireRange("mtu_bytes", change.getMtuBytes(), 0, 0xffff);
        cabling.getPeer(end); // Throws for a port without a cable.
        cabling.setMtu(end, change.getMtuBytes());
      }
      case CHANGE_NOT_SET -> throw new IllegalArgumentException("change is required");
    }
  }

  private void deliverPacket(int switchIndex, Packet packet) {
    EmulatedSwitch device = network.findHostedSwitch(switchIndex);
    if (device == null) {
      network.runtime.sendFrame(
          Frame.newBuilder()
              .setSwitchIndex(switchIndex)
              .setPort(packet.getInPort())
              .setData(ByteString.copyFrom(packet.encodeFrame()))
              .setHopCount(packet.getHopCount())
              .build());
    } else if (network.isSwitchUp(switchIndex) && device.ports.isUp(packet.getInPort())) {
      device.model.receivePacket(packet);
    }
  }

  private PortId resolveEnd(CableEnd end) {
    Ranges.requireRange("port", end.getPort(), 1, OpenFlow.MAX_PORT_NUMBER);
    return new PortId(NetworkLayout.resolveSwitch(inventory, end.getSwitch()), end.getPort());
  }

  private @Nullable PortId findDeclaredPeer(PortId end) {
    int link = inventory.findLink(end.switchIndex(), end.port());
    return link < 0 ? null : new PortId(inventory.getTarget(link), inventory.getTargetPort(link));
  }
}
