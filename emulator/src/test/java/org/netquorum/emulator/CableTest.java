package org.netquorum.emulator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.netquorum.emulator.Messages.*;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.emulator.wire.CableChange;
import org.netquorum.emulator.wire.CableChange.Loss;
import org.netquorum.emulator.wire.CableEnd;
import org.netquorum.emulator.wire.Empty;
import org.netquorum.emulator.wire.Failure;
import org.projectfloodlight.openflow.protocol.OFControllerRole;
import org.projectfloodlight.openflow.protocol.OFPacketIn;

/** Probes from s0 of a four-switch ring, which the far switch stamps and returns. */
class CableTest {
  private final EmulatedNetwork network = EmbeddedController.createNetwork(4);
  private final ManualRuntime runtime = (ManualRuntime) network.runtime;
  private final List<EmbeddedController> controllers =
      IntStream.range(0, 4).mapToObj(index -> new EmbeddedController(network, index, 0)).toList();
  private final EmbeddedController sender = controllers.getFirst();

  @BeforeEach
  void addProbeRules() {
    for (int index = 0; index < controllers.size(); index++) {
      controllers.get(index).assertAccepted(createProbeRules(index));
    }
  }

  @Test
  void probeReturnsAfterTwiceTheDelayOfItsLink() {
    sender.assertAccepted(createProbe(2, 46));
    runtime.advanceTime(19);
    assertEquals(List.of(), sender.readMessages());
    runtime.advanceTime(1);
    OFPacketIn reply = (OFPacketIn) sender.readMessages().getFirst();
    assertEquals("s1 on 2", describeProbe(reply));
    assertEquals(List.of(60, 32), List.of(reply.getTotalLen(), reply.getData().length));
  }

  @Test
  void slaveNeitherSendsNorReceivesPackets() {
    EmbeddedController slave = new EmbeddedController(network, 0, 1);
    slave.sendRequest(createRoleRequest(OFControllerRole.ROLE_SLAVE, 1));
    slave.assertRejected(1, 10, createProbe(2, 46));
    assertEquals("s1 on 2", sendProbe(2, 46));
    assertEquals(List.of(), slave.readMessages());
  }

  @Test
  void swappedCablesLeadToTheOtherSwitchUntilTheyAreSwappedBack() {
    CableChange.Builder swap = CableChange.newBuilder().setSwapWith(createEnd("s0", 1));
    applyChange(2, swap);
    assertEquals(List.of("s1 on 1", "s3 on 2"), List.of(sendProbe(1, 46), sendProbe(2, 46)));
    applyChange(2, swap);
    assertEquals(List.of("s3 on 1", "s1 on 2"), List.of(sendProbe(1, 46), sendProbe(2, 46)));
  }

  @Test
  void lossInEitherDirectionStopsAProbeAndChangesNoPort() {
    for (Loss loss : List.of(Loss.SENT, Loss.RECEIVED, Loss.BOTH)) {
      applyChange(2, CableChange.newBuilder().setLoss(loss));
      assertEquals("lost", sendProbe(2, 46));
    }
    applyChange(2, CableChange.newBuilder().setLoss(Loss.NONE));
    assertEquals("s1 on 2", sendProbe(2, 46));
  }

  @Test
  void probeIsLostIfItsLinkFailsWhileItTravels() {
    sender.assertAccepted(createProbe(2, 46));
    network.applyFailures(List.of(Failure.newBuilder().setSwitch("s0").setPort(2).build()));
    assertEquals(1, sender.readMessages().size());
    runtime.advanceTime(1000);
    assertEquals(List.of(), sender.readMessages());
  }

  @Test
  void mtuLimitsThePayload() {
    applyChange(2, CableChange.newBuilder().setMtuBytes(1500));
    assertEquals(List.of("s1 on 2", "lost"), List.of(sendProbe(2, 1500), sendProbe(2, 1501)));
  }

  @Test
  void cableThatTheTopologyLacksCarriesProbesUntilItIsRemoved() {
    assertEquals("lost", sendProbe(9, 46));
    applyChange(9, CableChange.newBuilder().setAddCableTo(createEnd("s2", 10)));
    assertEquals("s2 on 9", sendProbe(9, 46));
    applyChange(9, CableChange.newBuilder().setRemoveCable(Empty.getDefaultInstance()));
    assertEquals("lost", sendProbe(9, 46));
  }

  @Test
  void invalidChangesAreRefusedAndChangeNothing() {
    for (CableChange.Builder change :
        List.of(
            CableChange.newBuilder().setSwapWith(createEnd("s1", 1)),
            CableChange.newBuilder().setSwapWith(createEnd("s1", 9)),
            CableChange.newBuilder().setAddCableTo(createEnd("s2", 9)),
            CableChange.newBuilder().setRemoveCable(Empty.getDefaultInstance()),
            CableChange.newBuilder().setMtuBytes(-1))) {
      assertThrows(IllegalArgumentException.class, () -> applyChange(2, change));
    }
    assertEquals("s1 on 2", sendProbe(2, 46));
  }

  private String sendProbe(int port, int payloadLength) {
    sender.assertAccepted(createProbe(port, payloadLength));
    runtime.advanceTime(1000);
    return sender.readMessages().stream()
        .map(message -> describeProbe((OFPacketIn) message))
        .findFirst()
        .orElse("lost");
  }

  private void applyChange(int port, CableChange.Builder change) {
    network.cables.applyChange(change.setEnd(createEnd("s0", port)).build());
  }

  private static CableEnd createEnd(String switchId, int port) {
    return CableEnd.newBuilder().setSwitch(switchId).setPort(port).build();
  }
}
