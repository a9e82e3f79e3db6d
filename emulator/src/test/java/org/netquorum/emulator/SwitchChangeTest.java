package org.netquorum.emulator;

import static org.junit.jupiter.api.Assertions.*;
import static org.netquorum.emulator.Messages.*;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.netquorum.emulator.wire.Empty;
import org.netquorum.emulator.wire.ForeignRule;
import org.netquorum.emulator.wire.SwitchChange;
import org.projectfloodlight.openflow.protocol.*;
import org.projectfloodlight.openflow.protocol.match.*;
import org.projectfloodlight.openflow.types.*;

/** What a controller observes when a switch is changed through the control service. */
class SwitchChangeTest {
  private static final Empty EMPTY = Empty.getDefaultInstance();

  private final EmulatedNetwork network = EmbeddedController.createNetwork(3);
  private final EmbeddedController controller = new EmbeddedController(network, 0, 0);

  @Test
  void accessPortChangesAreReported() {
    applyChange(SwitchChange.newBuilder().setPort(99).setAddAccessPort(EMPTY));
    applyChange(SwitchChange.newBuilder().setPort(99).setPortSpeedMbps(100));
    applyChange(SwitchChange.newBuilder().setPort(99).setAccessPortUp(false));
    applyChange(SwitchChange.newBuilder().setPort(99).setRemoveAccessPort(EMPTY));
    assertEquals(
        List.of(
            List.of(OFPortReason.ADD, Set.of(OFPortState.LIVE), 10_000_000L),
            List.of(OFPortReason.MODIFY, Set.of(OFPortState.LIVE), 100_000L),
            List.of(OFPortReason.MODIFY, Set.of(OFPortState.LINK_DOWN), 100_000L),
            List.of(OFPortReason.DELETE, Set.of(OFPortState.LINK_DOWN), 100_000L)),
        controller.readMessages().stream()
            .map(OFPortStatus.class::cast)
            .map(status ->
                List.of(
                    status.getReason(),
                    status.getDesc().getState(),
                    status.getDesc().getCurrSpeed()))
            .toList());
  }

  @Test
  void invalidPortChangesNameThePort() {
    assertInvalid(
        "port 99 of switch \"s0\" does not exist",
        SwitchChange.newBuilder().setPort(99).setAccessPortUp(false));
    assertInvalid(
        "port 1 of switch \"s0\" belongs to a link",
        SwitchChange.newBuilder().setPort(1).setRemoveAccessPort(EMPTY));
    assertInvalid(
        "port 65280 of switch \"s0\" must be from 1 to 65279",
        SwitchChange.newBuilder().setPort(65_280).setAddAccessPort(EMPTY));
  }

  @Test
  void fullTableRefusesANewRuleAndAcceptsAReplacement() {
    applyChange(SwitchChange.newBuilder().setTableLimit(1));
    controller.assertAccepted(createTransitRule(16, 20));
    controller.assertRejected(5, 1, createTransitRule(17, 20));
    controller.assertAccepted(
        createTransitRule(16, 21), FACTORY.buildFlowDelete().build(), createTransitRule(17, 20));
  }

  @Test
  void withheldBarrierDelaysNoOtherReply() {
    applyChange(SwitchChange.newBuilder().setWithheldBarrierCount(1));
    List<OFMessage> replies =
        controller.sendMessages(
            FACTORY.buildBarrierRequest().setXid(1).build(),
            FACTORY.buildEchoRequest().setXid(2).build(),
            FACTORY.buildBarrierRequest().setXid(3).build());
    assertEquals(List.of(2L, 3L), replies.stream().map(OFMessage::getXid).toList());
  }

  @Test
  void newDatapathIdClosesTheConnectionsAndKeepsTheRules() {
    controller.assertAccepted(createTransitRule(16, 20));
    applyChange(SwitchChange.newBuilder().setDatapathId(2));
    assertFalse(controller.channel.isOpen());
    OFMessage reply =
        new EmbeddedController(network, 0, 0).sendRequest(FACTORY.buildFeaturesRequest().build());
    assertEquals(DatapathId.of(2), ((OFFeaturesReply) reply).getDatapathId());
    assertEquals(1, network.getStatus().getRuleCount());
  }

  @Test
  void onlyOpenVSwitchAcceptsNiciraActions() {
    byte[] rule = prependActions(createEgressRule(17), SAVE_TAG + RESTORE_TAG);
    assertEquals("Open vSwitch", readHardware(controller));
    controller.assertAccepted(rule);
    applyChange(SwitchChange.newBuilder().setOpenVswitchVersion(""));
    EmbeddedController reconnected = new EmbeddedController(network, 0, 0);
    assertEquals("OpenFlow 1.3 switch", readHardware(reconnected));
    reconnected.assertRejected(2, 2, rule);
  }

  @Test
  void foreignRuleIsListedAndCountedUntilItIsDeleted() {
    controller.assertAccepted(createTransitRule(16, 20));
    applyChange(
        SwitchChange.newBuilder()
            .setAddForeignRule(
                ForeignRule.newBuilder().setPriority(32_768).setInPort(10).setOutPort(11)));
    OFMessage reply =
        controller.sendRequest(
            FACTORY
                .buildFlowStatsRequest()
                .setOutGroup(OFGroup.ANY)
                .setCookieMask(U64.NO_MASK)
                .build());
    OFFlowStatsEntry entry = ((OFFlowStatsReply) reply).getEntries().getFirst();
    assertEquals(OFPort.of(10), entry.getMatch().get(MatchField.IN_PORT));
    assertEquals(
        buildRule(entry.getMatch(), 0, createOutput(OFPort.of(11))).getInstructions(),
        entry.getInstructions());
    assertEquals(List.of(2L, 1L), List.of(countRules(U64.ZERO), countRules(U64.NO_MASK)));
    applyChange(SwitchChange.newBuilder().setDeleteForeignRules(EMPTY));
    assertEquals(List.of(1L, 0L), List.of(countRules(U64.ZERO), countRules(U64.NO_MASK)));
  }

  /** Counts the rules whose cookie is 0 in the bits of {@code cookieMask}. */
  private long countRules(U64 cookieMask) {
    OFMessage request =
        FACTORY
            .buildAggregateStatsRequest()
            .setOutGroup(OFGroup.ANY)
            .setCookieMask(cookieMask)
            .build();
    return ((OFAggregateStatsReply) controller.sendRequest(request)).getFlowCount();
  }

  private static String readHardware(EmbeddedController controller) {
    return ((OFDescStatsReply) controller.sendRequest(FACTORY.buildDescStatsRequest().build()))
        .getHwDesc();
  }

  private void applyChange(SwitchChange.Builder change) {
    network.getHostedSwitch(0).applyChange(change.build());
  }

  private void assertInvalid(String expectedMessage, SwitchChange.Builder change) {
    assertEquals(
        expectedMessage,
        assertThrows(IllegalArgumentException.class, () -> applyChange(change)).getMessage());
  }
}
