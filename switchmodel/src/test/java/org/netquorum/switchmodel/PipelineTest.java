package org.netquorum.switchmodel;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.netquorum.switchmodel.TestSwitch.*;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PipelineTest {
  private final TestSwitch device = new TestSwitch();

  private String describe(Packet packet) {
    return device.describeForwarding(packet, Lookup.TABLES);
  }

  @Test
  void labelStackPassesSeveralTables() {
    device.addRule(
        0,
        1,
        IPV4,
        encodeApply(
            PUSH_MPLS + encodeSetLabel(16) + PUSH_MPLS + encodeSetLabel(900) + encodeOutput(2)));
    device.addRule(0, 1, MPLS.withField(Field.MPLS_BOTTOM_OF_STACK, 0), encodeGoto(3));
    device.addRule(
        3, 1, MPLS.withField(Field.MPLS_LABEL, 900), encodeGoto(4) + encodeApply(POP_TO_MPLS));
    device.addRule(
        4, 1, MPLS.withField(Field.MPLS_LABEL, 16), encodeApply(POP_TO_IPV4 + encodeOutput(9)));

    assertEquals("2 [900, 16]", describe(new Packet()));
    assertEquals("9 []", describe(new Packet().pushLabel(16).pushLabel(900)));
    assertEquals("TABLE_MISS", describe(new Packet().pushLabel(17).pushLabel(900)));
    assertEquals("TABLE_MISS", describe(new Packet().pushLabel(900)));
    assertEquals(
        "INVALID_HEADER", describe(new Packet().pushLabel(1).pushLabel(16).pushLabel(900)));
  }

  @Test
  void onlyOpenVSwitchDropsAFourthLabel() {
    device.addRule(0, 1, MPLS, encodeApply(PUSH_MPLS + encodeOutput(2)));
    Packet packet = new Packet().pushLabel(16).pushLabel(17).pushLabel(18);
    assertEquals("INVALID_HEADER", describe(packet));
    device.model.setOpenVSwitchVersion(null);
    assertEquals("2 [18, 18, 17, 16]", describe(packet));
  }

  @Test
  void metadataSelectsTheRuleOfALaterTable() {
    device.addRule(0, 1, IPV4, "0002001800000000%016x%016x".formatted(7, 0xff) + encodeGoto(2));
    device.addRule(2, 1, FlowMatch.ANY.withField(Field.METADATA, 7), encodeApply(encodeOutput(7)));
    device.addRule(2, 0, FlowMatch.ANY, encodeApply(encodeOutput(1)));
    assertEquals("7 []", describe(new Packet()));
    assertRejected(ErrorCode.BAD_GOTO_TABLE, () -> device.addRule(2, 5, IPV4, encodeGoto(2)));
    assertRejected(ErrorCode.BAD_GOTO_TABLE, () -> device.addRule(2, 5, IPV4, encodeGoto(254)));
  }

  @Test
  void lookupAgreesWithALinearScan() {
    SplittableRandom random = new SplittableRandom(1);
    for (int priority = 1; priority <= 2000; priority++) {
      FlowMatch match =
          IPV4.withField(Field.IPV4_DESTINATION, random.nextInt(256), -1L << random.nextInt(7))
              .withField(Field.IN_PORT, random.nextInt(1, 9), random.nextInt(4) == 0 ? 0 : -1)
              .withField(
                  Field.ETH_DESTINATION,
                  (long) random.nextInt(2) << 40,
                  random.nextBoolean() ? 1L << 40 : 0);
      device.addRule(random.nextInt(2), priority, match, "");
      List<FlowRule> rules = device.model.listRules();
      if (random.nextInt(3) == 0) {
        device.model.deleteRule(rules.get(random.nextInt(rules.size())));
      }
      device.advanceTime(1000);
      FlowMatch headers =
          IPV4.withField(Field.IPV4_DESTINATION, random.nextInt(256))
              .withField(Field.IN_PORT, random.nextInt(1, 9))
              .withField(Field.ETH_DESTINATION, random.nextLong());
      Optional<FlowRule> expected =
          device.model.listRules().stream()
              .filter(rule -> rule.tableId == 0 && rule.match.covers(headers))
              .max(Comparator.comparingInt(rule -> rule.priority));
      assertEquals(
          expected.stream().toList(),
          device.model.tracePacket(headers.createPacket(), Lookup.TABLES).rules());
    }
  }

  @Test
  void limitsCountAllTablesAndAllowReplacements() {
    device.model.setMaxRuleCount(2);
    device.addRule(0, 1, IPV4, "");
    device.addRule(7, 1, IPV4, "");
    assertRejected(ErrorCode.TABLE_FULL, () -> device.addRule(8, 1, IPV4, ""));
    device.addRule(0, 1, IPV4, encodeApply(encodeOutput(2)));
    assertEquals("2 []", describe(new Packet()));

    device.model.setMaxMeterCount(1);
    device.model.putMeter(1, 1, 1000, 0);
    device.model.putMeter(1, 1, 2000, 0);
    assertRejected(ErrorCode.OUT_OF_METERS, () -> device.model.putMeter(2, 1, 1000, 0));
  }

  @Test
  void indirectGroupMovesItsRulesAfterARound() {
    assertRejected(
        ErrorCode.BAD_OUT_GROUP, () -> device.addRule(0, 1, MPLS, encodeApply(encodeGroup(5))));
    device.sendGroupMod(
        0, Group.Type.INDIRECT, 5, encodeBucket(-1, encodeSetLabel(20) + encodeOutput(2)));
    device.addRule(0, 1, MPLS, encodeApply(encodeGroup(5)));
    device.advanceTime(100_000);
    device.sendGroupMod(
        1, Group.Type.INDIRECT, 5, encodeBucket(-1, encodeSetLabel(30) + encodeOutput(3)));
    Packet packet = new Packet().pushLabel(16);

    assertEquals("3 [30]", describe(packet));
    assertEquals("2 [20]", device.describeForwarding(packet, Lookup.CACHE));
    device.advanceTime(5500);
    assertEquals("3 [30]", device.describeForwarding(packet, Lookup.CACHE));
    device.sendGroupMod(2, Group.Type.ALL, 5, "");
    assertEquals(0, device.model.getRuleCount());
  }

  @Test
  void fastFailoverGroupTakesItsFirstLiveBucket() {
    device.sendGroupMod(
        0,
        Group.Type.FAST_FAILOVER,
        5,
        encodeBucket(2, encodeOutput(2)) + encodeBucket(3, encodeOutput(3)));
    device.addRule(0, 1, IPV4, encodeApply(encodeGroup(5)));
    assertEquals("2 []", describe(new Packet()));
    device.downPorts.add(2);
    assertEquals("3 []", describe(new Packet()));
    device.downPorts.add(3);
    assertEquals("NO_OUTPUT", describe(new Packet()));
  }

  @Test
  void frameWithATagAndLabelsIsEncodedAsItWasParsed() {
    byte[] frame =
        ByteBufUtil.decodeHexDump(
            "020000000001020000000002"
                + "8100a0078847"
                + "0038404000010140"
                + "4500001400000000401100000a0000010a000002");
    Packet packet = Packet.parseFrame(Unpooled.wrappedBuffer(frame));
    assertEquals(List.of(900, 16), packet.listLabels());
    assertEquals(7, packet.getVlanId());
    assertEquals(0x0a000002, packet.getField(Field.IPV4_DESTINATION));
    assertEquals(28, packet.getPayloadLength());
    assertArrayEquals(frame, packet.encodeFrame());
  }
}
