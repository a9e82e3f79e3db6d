package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.netquorum.model.VersionRange;
import org.netquorum.southbound.openflow.Action;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.probe.ProbeFrame;

/** OUTAGE-700: the owner of an Open vSwitch subscribes only to the packet-ins of its own rules. */
class ControllerIdTest {
  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch target = fixture.getSwitch(0);

  @ParameterizedTest
  @EnumSource
  void ownerAndProbeRulesChangeTheirIdTogetherAtTheSecondVersion(Dialect dialect) {
    fixture.clusterVersion = VersionRange.FIRST_VERSION;
    target.dialect = dialect;
    target.restart();
    fixture.connectAll();
    assertControllerId(1, 0);

    int expectedId = dialect == Dialect.OPEN_VSWITCH ? 0x4e51 : 0;
    fixture.clusterVersion = VersionRange.SECOND_VERSION;
    assertControllerId(1, expectedId);
    fixture.assignOwner(0, 2);
    assertControllerId(2, expectedId);
  }

  @Test
  void subscriptionIsEncodedAsNxtSetControllerId() {
    assertEquals(
        "0404001800000000" + "0000232000000014" + "0000000000004e51",
        ByteBufUtil.hexDump(
            SwitchTables.encodeMessage(new ControllerMessage.SetControllerId(0x4e51))));
  }

  private void assertControllerId(int ownerId, int expectedId) {
    fixture.events.runFor(3000);
    assertEquals(expectedId, target.findConnection(fixture.getController(ownerId)).controllerId);
    Action expectedAction =
        expectedId == 0
            ? new Action.Output(Action.Output.CONTROLLER, ProbeFrame.MIN_FRAME_BYTES)
            : new Action.Opaque(
                ByteString.fromHex(
                    "ffff0010000023200014%04x%04x0100"
                        .formatted(ProbeFrame.MIN_FRAME_BYTES, expectedId)));
    assertEquals(
        List.of(expectedAction),
        target.tables.listAllRules().stream()
            .filter(rule -> rule.priority() == Pipeline.PROBE_PRIORITY + 1)
            .map(rule -> rule.getActions().getFirst())
            .distinct()
            .toList());
  }
}
