package org.netquorum.emulator;

import static org.junit.jupiter.api.Assertions.*;
import static org.netquorum.emulator.Messages.*;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.netquorum.emulator.wire.SwitchTables;
import org.netquorum.switchmodel.OpenFlow;
import org.projectfloodlight.openflow.protocol.*;
import org.projectfloodlight.openflow.protocol.match.*;
import org.projectfloodlight.openflow.types.*;

class FramingTest {
  private static final List<OFMessage> REQUESTS =
      List.of(
          createMeterMod(OFMeterModCommand.ADD, 1, 500),
          createIngressRule(16),
          createTransitRule(16, 17),
          createEgressRule(17),
          FACTORY.buildFlowStatsRequest().build(),
          FACTORY.buildAggregateStatsRequest().build(),
          FACTORY.buildPortStatsRequest().build(),
          FACTORY.buildFlowDelete().setMatch(createLabelMatch(1, 16)).build(),
          createRoleRequest(OFControllerRole.ROLE_MASTER, 1),
          FACTORY.buildEchoRequest().setData(new byte[20]).build());

  private final EmulatedNetwork network = EmbeddedController.createNetwork(3);

  @Test
  void messagesMayArriveOneByteAtATime() {
    EmbeddedController controller = new EmbeddedController(network, 0, 0);
    for (byte value : encodeMessages(REQUESTS.toArray(OFMessage[]::new))) {
      controller.writeBytes(new byte[] {value});
    }
    assertEquals(
        List.of(
            OFType.STATS_REPLY,
            OFType.STATS_REPLY,
            OFType.STATS_REPLY,
            OFType.ROLE_REPLY,
            OFType.ECHO_REPLY),
        controller.readMessages().stream().map(OFMessage::getType).toList());
    assertEquals(2, network.getStatus().getRuleCount());
  }

  @Test
  void lengthBelowTheHeaderClosesOnlyThatConnection() {
    EmbeddedController healthy = new EmbeddedController(network, 0, 0);
    EmbeddedController broken = new EmbeddedController(network, 0, 1);
    broken.writeBytes(new byte[] {4, 2, 0, 7, 0, 0, 0, 0});
    assertFalse(broken.channel.isOpen());
    assertInstanceOf(OFEchoReply.class, healthy.sendRequest(FACTORY.buildEchoRequest().build()));
  }

  /** The decoder would close the connection on any exception, such as a read past the message. */
  @Test
  void mutatedMessageIsExecutedOrRejectedWithoutAnyChange() {
    SplittableRandom random = new SplittableRandom(1);
    int rejectedCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      byte[] original = encodeMessages(REQUESTS.get(random.nextInt(REQUESTS.size())));
      byte[] message =
          Arrays.copyOf(
              original,
              random.nextInt(4) == 0 ? random.nextInt(8, original.length + 16) : original.length);
      for (int mutationCount = random.nextInt(3); mutationCount > 0; mutationCount--) {
        message[random.nextInt(message.length)] =
            (byte) random.nextInt(random.nextBoolean() ? 32 : 256);
      }
      Unpooled.wrappedBuffer(message).setShort(2, message.length);
      EmbeddedController controller = new EmbeddedController(network, 0, 0);
      SwitchTables before = network.getHostedSwitch(0).dumpTables();
      controller.writeBytes(message);
      assertTrue(controller.channel.isOpen(), () -> ByteBufUtil.hexDump(message));
      if (controller.readFrames().stream().anyMatch(frame -> frame[1] == OpenFlow.ERROR)) {
        rejectedCount++;
        assertEquals(
            before, network.getHostedSwitch(0).dumpTables(), () -> ByteBufUtil.hexDump(message));
      }
      controller.channel.close();
      if (iteration % 100 == 0) {
        network.getHostedSwitch(0).resetState();
      }
    }
    assertTrue(rejectedCount > 5000, "rejected only " + rejectedCount);
  }
}
