package org.netquorum.emulator;

import static org.junit.jupiter.api.Assertions.*;
import static org.netquorum.emulator.Messages.*;
import static org.projectfloodlight.openflow.protocol.OFControllerRole.*;

import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.emulator.wire.Event;
import org.netquorum.emulator.wire.EventLog;
import org.netquorum.emulator.wire.EventPage;
import org.netquorum.emulator.wire.Failure;
import org.projectfloodlight.openflow.protocol.*;
import org.projectfloodlight.openflow.protocol.match.*;
import org.projectfloodlight.openflow.types.*;

/** The role behavior of Open vSwitch, which the emulator must share. */
class RoleTest {
  private final EmulatedNetwork network = EmbeddedController.createNetwork(3);
  private final EmbeddedController master = new EmbeddedController(network, 0, 0);
  private final EmbeddedController other = new EmbeddedController(network, 0, 1);

  @BeforeEach
  void acquireMasterRole() {
    assertRole(ROLE_EQUAL, -1, master.sendRequest(createRoleRequest(ROLE_NOCHANGE, 0)));
    assertRole(ROLE_MASTER, 5, master.sendRequest(createRoleRequest(ROLE_MASTER, 5)));
  }

  @Test
  void lowerGenerationIsRejectedAndChangesNoRole() {
    other.assertRejected(11, 0, createRoleRequest(ROLE_MASTER, 4));
    other.assertRejected(11, 0, createRoleRequest(ROLE_SLAVE, 4));
    assertRole(ROLE_EQUAL, 5, other.sendRequest(createRoleRequest(ROLE_NOCHANGE, 0)));
    master.assertAccepted(createTransitRule(16, 17));
  }

  @Test
  void equalGenerationDemotesTheMasterWithARoleStatus() {
    assertRole(ROLE_MASTER, 5, other.sendRequest(createRoleRequest(ROLE_MASTER, 5)));
    assertEquals(
        "0404002000000000" + "4f4e460000000777" + "0000000300000000" + "0000000000000005",
        ByteBufUtil.hexDump(master.readFrames().getFirst()));
    master.assertRejected(1, 10, createTransitRule(16, 17));
    master.assertRejected(1, 10, createMeterMod(OFMeterModCommand.ADD, 1, 1000));
    assertEquals(0, network.getStatus().getRuleCount());
    assertEquals(2, network.getStatus().getRejectedCommandCount());
  }

  @Test
  void newConnectionWritesWithoutAGenerationAndIsRecorded() {
    master.assertAccepted(createTransitRule(16, 17), createTransitRule(17, 18));
    other.assertAccepted(createTransitRule(18, 19));
    assertEquals(
        List.of(
            "ROLE_CHANGED c1 MASTER 5 5", "RULE_ADDED c1 MASTER 5 5", "RULE_ADDED c2 EQUAL -1 5"),
        describeEvents(EventLog.ROLES));
    assertEquals(3, describeEvents(EventLog.COMMANDS).size());
  }

  @Test
  void slaveRequestRaisesTheGenerationButTheMasterStillWrites() {
    assertRole(ROLE_SLAVE, 9, other.sendRequest(createRoleRequest(ROLE_SLAVE, 9)));
    master.assertAccepted(createTransitRule(16, 17));
    assertEquals(List.of("RULE_ADDED c1 MASTER 5 9"), describeEvents(EventLog.COMMANDS));
    assertRole(ROLE_EQUAL, 9, other.sendRequest(createRoleRequest(ROLE_EQUAL, 0)));
    other.assertAccepted(createTransitRule(17, 18));
  }

  @Test
  void generationAndRulesSurviveDisconnection() {
    master.assertAccepted(createTransitRule(16, 17));
    master.channel.close();
    other.channel.close();
    assertEquals(0, network.getStatus().getConnectionCount());
    new EmbeddedController(network, 0, 1).assertRejected(11, 0, createRoleRequest(ROLE_MASTER, 4));
    assertEquals(1, network.getStatus().getRuleCount());
  }

  @Test
  void restartLosesGenerationAndRules() {
    master.assertAccepted(createTransitRule(16, 17));
    Failure.Builder failure = Failure.newBuilder().setSwitch("s0");
    network.applyFailures(List.of(failure.build(), failure.setUp(true).build()));
    assertFalse(master.channel.isOpen());
    assertEquals(0, network.getStatus().getRuleCount());
    assertRole(
        ROLE_MASTER,
        1,
        new EmbeddedController(network, 0, 1).sendRequest(createRoleRequest(ROLE_MASTER, 1)));
  }

  @Test
  void portStatusReachesEveryRole() {
    other.sendRequest(createRoleRequest(ROLE_SLAVE, 5));
    network.applyFailures(List.of(Failure.newBuilder().setSwitch("s1").setPort(1).build()));
    for (EmbeddedController controller : List.of(master, other)) {
      OFPortStatus status = (OFPortStatus) controller.readMessages().getFirst();
      assertEquals(OFPortReason.MODIFY, status.getReason());
      assertEquals(OFPort.of(2), status.getDesc().getPortNo());
      assertEquals(Set.of(OFPortState.LINK_DOWN), status.getDesc().getState());
    }
  }

  @Test
  void asynchronousConfigurationMasksPortStatusByRole() {
    other.sendRequest(createRoleRequest(ROLE_SLAVE, 5));
    for (EmbeddedController controller : List.of(master, other)) {
      controller.assertAccepted(
          Messages.FACTORY
              .buildAsyncSet()
              .setPortStatusMaskEqualMaster(7)
              .setPortStatusMaskSlave(0)
              .build());
    }
    network.applyFailures(List.of(Failure.newBuilder().setSwitch("s1").setPort(1).build()));
    assertEquals(1, master.readMessages().size());
    assertEquals(List.of(), other.readMessages());
  }

  @Test
  void fullEventLogReportsTheOverwrittenEvents() {
    EventRing ring = new EventRing(4096);
    for (int time = 0; time < 5000; time++) {
      ring.recordEvent(Event.Type.PORT_UP, time, network.getHostedSwitch(0), 1, null, -1, null);
    }
    EventPage page = ring.readPage(4, network.inventory, network.controllerIds);
    assertEquals(900, page.getLostCount());
    assertEquals(904, page.getEvents(0).getTimeUs());
    assertEquals(5000, page.getNextSequence());
  }

  private List<String> describeEvents(EventLog log) {
    return network
        .recorder
        .getLog(log)
        .readPage(0, network.inventory, network.controllerIds)
        .getEventsList()
        .stream()
        .map(event ->
            "%s %s %s %d %d"
                .formatted(
                    event.getType(),
                    event.getController(),
                    event.getRole(),
                    event.getGeneration(),
                    event.getSwitchGeneration()))
        .toList();
  }

  private static void assertRole(
      OFControllerRole expectedRole, long expectedGeneration, OFMessage message) {
    OFRoleReply reply = assertInstanceOf(OFRoleReply.class, message);
    assertEquals(expectedRole, reply.getRole());
    assertEquals(expectedGeneration, reply.getGenerationId().getValue());
  }
}
