package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.model.EventQueue;
import org.netquorum.model.HandoffTable;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.GateRules;
import org.netquorum.southbound.openflow.IngressRules;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.openflow.TransitRules;
import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.Forwarding;
import org.netquorum.switchmodel.Lookup;
import org.netquorum.switchmodel.Packet;
import org.netquorum.switchmodel.SwitchModel;

/** The forms of rules, on a line of four modelled switches. Port 2 leads to port 1 of the next. */
class RuleFormTest {
  private static final int SWITCH_COUNT = 4;
  private static final int ACCESS_PORT = 10;
  private static final int EGRESS_PORT = 11;
  private static final int SERVICE_LABEL = 16;
  private static final int SEGMENT_LABEL = 1 << 19;
  private static final int BINDING_LABEL = SEGMENT_LABEL + 1;
  private static final FlowMatch IPV4_MATCH = new FlowMatch(ACCESS_PORT, 0, 0, 0, 0, 0, 0);

  private final List<SwitchTables> switches = new ArrayList<>();
  private final List<Integer> linkPayloadBytes = new ArrayList<>();
  private Pipeline pipeline;

  private static final class IsolatedDevice implements SwitchTables.Device {
    @Override
    public boolean isPortUp(int port) {
      return true;
    }

    @Override
    public void transmitPacket(int port, Packet packet) {}

    @Override
    public void sendAsyncMessage(int type, int reason, SwitchMessage message) {}
  }

  private void createSwitches(Dialect dialect) {
    pipeline = new Pipeline(dialect, HandoffTable.DEFAULT.number());
    for (int index = 0; index < SWITCH_COUNT; index++) {
      SwitchTables tables = new SwitchTables(new EventQueue(), new IsolatedDevice());
      if (dialect == Dialect.OPEN_VSWITCH) {
        tables.model.setOpenVSwitchVersion(SwitchModel.DEFAULT_OPEN_VSWITCH_VERSION);
      }
      switches.add(tables);
      for (FlowRule rule : TransitRules.createStaticRules(pipeline, new int[] {1, 2})) {
        assertTrue(TransitRules.isStaticPathRule(pipeline, rule));
        addRule(index, rule);
      }
      addRule(index, Pipeline.createMplsDropRule(Pipeline.MPLS_DROP_PRIORITY));
    }
  }

  /** Also asserts that the switch lists the rule as it was written. */
  private void addRule(int switchIndex, FlowRule rule) {
    SwitchTables tables = switches.get(switchIndex);
    assertEquals(List.of(), tables.executeMessage(new ControllerMessage.AddRule(rule)));
    assertEquals(rule, tables.findRule(rule.getKey()));
  }

  private void addSharedRule(int switchIndex, FlowRule rule) {
    assertEquals(rule.match().label(), TransitRules.findSharedLabel(pipeline, rule.getKey()));
    addRule(switchIndex, rule);
  }

  /** Adds a path over all switches: of per-hop rules for one label, and otherwise of segments. */
  private void addPath(FlowMatch match, int labelCount, int egressVlan) {
    Payload payload = match.isEthernet() ? Payload.ETHERNET : Payload.IPV4;
    int[] labels;
    if (labelCount == 1) {
      labels = new int[] {21};
      addRule(1, TransitRules.createHopRule(pipeline, 1, 21, 1, 22, 2));
      addRule(2, TransitRules.createHopRule(pipeline, 1, 22, 1, 23, 2));
      addRule(3, TransitRules.createEgressRule(pipeline, 1, 23, 1, payload, EGRESS_PORT));
    } else {
      int first = SEGMENT_LABEL + 1;
      labels =
          labelCount == 2
              ? new int[] {first, SERVICE_LABEL}
              : new int[] {first, SEGMENT_LABEL + 9, SERVICE_LABEL};
      addSharedRule(1, TransitRules.createSwapRule(pipeline, first, 1, first + 1, 2));
      if (labelCount == 3) {
        addSharedRule(2, TransitRules.createPopRule(pipeline, first + 1, 1));
      }
      int label = labelCount == 3 ? labels[1] : first + 1;
      addSharedRule(2, TransitRules.createSwapRule(pipeline, label, 1, first + 2, 2));
      addSharedRule(3, TransitRules.createPopRule(pipeline, first + 2, 1));
      addSharedRule(
          3, TransitRules.createServiceRule(pipeline, SERVICE_LABEL, 1, payload, EGRESS_PORT));
    }
    FlowRule ingress = IngressRules.createRule(pipeline, match, 1, 0, labels, 2, egressVlan);
    assertArrayEquals(labels, ingress.getLabels());
    assertEquals(ingress, pipeline.convertRule(ingress));
    assertTrue(Pipeline.isReservationKey(ingress.getKey()));
    addRule(0, ingress);
  }

  private static Packet createFrame(int vlan) {
    return new Packet()
        .setField(Field.IN_PORT, ACCESS_PORT)
        .setField(Field.ETH_SOURCE, 0x0200_0000_0001L)
        .setField(Field.VLAN, vlan);
  }

  /** Returns the frame that leaves on {@link #EGRESS_PORT}, or the switch that drops it. */
  private String forwardFrame(int firstIndex, Packet frame) {
    Packet packet = frame;
    for (int index = firstIndex; ; index++) {
      Forwarding forwarding = switches.get(index).model.tracePacket(packet, Lookup.TABLES);
      if (forwarding.outputs().isEmpty()) {
        return "dropped at " + index;
      }
      Forwarding.Output output = forwarding.outputs().getFirst();
      if (output.port() == EGRESS_PORT) {
        return formatFrame(output.packet());
      }
      assertEquals(Pipeline.RESERVED_QUEUE, output.queueId());
      linkPayloadBytes.add(output.packet().getPayloadLength());
      packet = output.packet().copyForPort(1);
    }
  }

  private static String formatFrame(Packet frame) {
    return HexFormat.of().formatHex(frame.encodeFrame());
  }

  @ParameterizedTest
  @CsvSource({
    "STANDARD,1", "STANDARD,2", "STANDARD,3",
    "OPEN_VSWITCH,1", "OPEN_VSWITCH,2", "OPEN_VSWITCH,3"
  })
  void ipv4PacketsKeepTheirTagsAndBindingLabelsAreRemoved(Dialect dialect, int labelCount) {
    createSwitches(dialect);
    addPath(IPV4_MATCH, labelCount, 0);
    addPath(FlowMatch.ofLabel(0, BINDING_LABEL), labelCount, 0);
    for (Packet frame : List.of(createFrame(0), createFrame(7))) {
      assertEquals(formatFrame(frame), forwardFrame(0, frame));
      assertEquals(formatFrame(frame), forwardFrame(0, frame.copy().pushLabel(BINDING_LABEL)));
    }
    assertEquals(4 * labelCount, linkPayloadBytes.getFirst());
    Packet doubleTagged = createFrame(8).pushTag(7);
    assertEquals(formatFrame(doubleTagged), forwardFrame(0, doubleTagged));
  }

  @ParameterizedTest
  @CsvSource({"1,0,0", "2,0,0", "3,0,0", "1,7,7", "3,7,9", "2,7,0", "3,0,9"})
  void ethernetFramesChangeOnlyTheirVlan(int labelCount, int vlan, int egressVlan) {
    createSwitches(Dialect.OPEN_VSWITCH);
    addPath(FlowMatch.ofEthernet(ACCESS_PORT, vlan), labelCount, egressVlan);
    for (int etherType : List.of(0x0800, 0x0806, 0x86dd, 0x88b5, 0x88cc)) {
      assertEquals(
          formatFrame(createFrame(egressVlan).setField(Field.ETHER_TYPE, etherType)),
          forwardFrame(0, createFrame(vlan).setField(Field.ETHER_TYPE, etherType)));
    }
    assertEquals(14 + 4 * labelCount, linkPayloadBytes.getFirst());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void framesWithTwoTagsOrALabelAreDroppedAtTheIngress(int labelCount) {
    createSwitches(Dialect.OPEN_VSWITCH);
    addPath(FlowMatch.ofLabel(0, BINDING_LABEL), labelCount, 0);
    addPath(FlowMatch.ofEthernet(ACCESS_PORT, 0), labelCount, 0);
    assertEquals(formatFrame(createFrame(7)), forwardFrame(0, createFrame(7)));
    assertEquals("dropped at 0", forwardFrame(0, createFrame(8).pushTag(7)));
    assertEquals("dropped at 0", forwardFrame(0, createFrame(0).pushLabel(BINDING_LABEL)));
    assertEquals(
        "dropped at 0", forwardFrame(0, createFrame(0).setField(Field.ETHER_TYPE, 0x8848)));
  }

  /** WRONG-643. */
  @Test
  void priorityTagGetsTheEgressVlanAndHidesNothing() {
    createSwitches(Dialect.OPEN_VSWITCH);
    addPath(FlowMatch.ofEthernet(ACCESS_PORT, 0), 3, 9);
    assertEquals(
        formatFrame(parseFrame("8100a0090806")), forwardFrame(0, parseFrame("8100a0000806")));
    for (String header : List.of("8100a0070806", "8100a000810000000806", "8100a0008848")) {
      assertEquals("dropped at 0", forwardFrame(0, parseFrame(header)), header);
    }
  }

  /** {@code hexHeader} has the tags and the type. */
  private static Packet parseFrame(String hexHeader) {
    byte[] frame = HexFormat.of().parseHex("02".repeat(12) + hexHeader + "00".repeat(46));
    return Packet.parseFrame(Unpooled.wrappedBuffer(frame)).copyForPort(ACCESS_PORT);
  }

  @Test
  void localServiceTranslatesItsVlanAndNeverLosesATag() {
    createSwitches(Dialect.OPEN_VSWITCH);
    for (int vlan : List.of(0, 7)) {
      FlowMatch match = FlowMatch.ofEthernet(ACCESS_PORT, vlan);
      addRule(0, IngressRules.createRule(pipeline, match, 1, 0, new int[0], EGRESS_PORT, 9 + vlan));
    }
    assertEquals(formatFrame(createFrame(9)), forwardFrame(0, createFrame(0)));
    assertEquals(
        formatFrame(createFrame(8).pushTag(16)), forwardFrame(0, createFrame(8).pushTag(7)));
    assertEquals("dropped at 0", forwardFrame(0, createFrame(8).pushTag(6)));
  }

  @Test
  void switchOfAnotherDialectRefusesTheEndOfAnEthernetService() {
    createSwitches(Dialect.STANDARD);
    FlowRule rule =
        TransitRules.createServiceRule(pipeline, SERVICE_LABEL, 1, Payload.ETHERNET, EGRESS_PORT);
    assertInstanceOf(
        SwitchMessage.ErrorReply.class,
        switches.getLast().executeMessage(new ControllerMessage.AddRule(rule)).getFirst());
  }

  @Test
  void hostCannotInjectAStack() {
    createSwitches(Dialect.OPEN_VSWITCH);
    addPath(IPV4_MATCH, 2, 0);
    Packet stack = createFrame(0).pushLabel(SERVICE_LABEL).pushLabel(SEGMENT_LABEL + 1);
    assertEquals("dropped at 1", forwardFrame(1, stack));
    assertEquals(formatFrame(createFrame(0)), forwardFrame(1, stack.copyForPort(1)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void stackWhoseTopEqualsABindingLabelIsDropped(int labelCount) {
    createSwitches(Dialect.OPEN_VSWITCH);
    addPath(IPV4_MATCH, 2, 0);
    addPath(FlowMatch.ofLabel(0, BINDING_LABEL), labelCount, 0);
    Packet stack = createFrame(0).pushLabel(SERVICE_LABEL).pushLabel(BINDING_LABEL);
    assertEquals("dropped at 0", forwardFrame(0, stack));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void gateDropsThePacketsOfItsLinkOnly(int labelCount) {
    createSwitches(Dialect.OPEN_VSWITCH);
    addPath(IPV4_MATCH, labelCount, 0);
    addRule(1, GateRules.createRule(2, 0));
    assertEquals(formatFrame(createFrame(0)), forwardFrame(0, createFrame(0)));
    addRule(1, GateRules.createRule(1, 0));
    assertEquals("dropped at 1", forwardFrame(0, createFrame(0)));
  }
}
