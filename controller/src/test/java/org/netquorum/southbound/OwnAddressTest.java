package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.TrafficMatch;
import org.netquorum.model.VersionRange;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.probe.ProbeFrame;
import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.Forwarding;
import org.netquorum.switchmodel.Lookup;
import org.netquorum.switchmodel.Packet;

/** Regression tests of SECURITY-616: a bridge along a link can learn no destination of ours. */
class OwnAddressTest {
  private static final long MULTICAST_BIT = 1L << 40;
  private static final long REQUEST_ADDRESS = 0x034e_5100_0001L;
  private static final int LINK_PORT = 2;
  private static final int ACCESS_PORT = 10;
  private static final TrafficMatch MATCH = new TrafficMatch(ACCESS_PORT, 0, 0, 0, 0, 0, 11);

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch source = fixture.getSwitch(0);

  @BeforeEach
  void restartAsOpenVSwitchAtTheFirstVersion() {
    fixture.clusterVersion = VersionRange.FIRST_VERSION;
    for (FakeSwitch fake : fixture.switches) {
      fake.dialect = Dialect.OPEN_VSWITCH;
      fake.restart();
    }
    fixture.connectAll();
    fixture.events.runFor(3000);
  }

  @Test
  void ethernetServiceGetsAMulticastDestinationByOneCommand() {
    fixture.options = DemandOptions.DEFAULT.withService(false, DemandOptions.Payload.ETHERNET);
    int slot = fixture.reserve(MATCH, 1, 0, 1);
    fixture.events.runFor(2000);
    Packet frame = new Packet().setField(Field.IN_PORT, ACCESS_PORT);
    assertEquals(0x024e_5100_0002L, forwardPacket(frame).getField(Field.ETH_DESTINATION));

    int commandCount = source.executed.size();
    finalizeUpgrade();
    assertTrue(isMulticast(forwardPacket(frame)));
    fixture.assignOwner(0, 2);
    fixture.events.runFor(3000);
    assertEquals(commandCount + 1, source.executed.size());
    assertTrue(fixture.records.get(slot).isConfirmed());
  }

  @Test
  void probeReturnsOnceToAMulticastAddress() {
    Packet request =
        new Packet()
            .setField(Field.IN_PORT, LINK_PORT)
            .setField(Field.ETHER_TYPE, ProbeFrame.ETHERTYPE)
            .setField(Field.ETH_DESTINATION, REQUEST_ADDRESS);
    assertFalse(isMulticast(forwardPacket(request)));
    finalizeUpgrade();
    Packet returned = forwardPacket(request);
    assertTrue(isMulticast(returned));
    assertEquals(List.of(), listLinkOutputs(returned.copyForPort(LINK_PORT)));
  }

  /** Asserts the cause of the known issue SECURITY-616. */
  @Test
  void ipv4PacketKeepsTheSourceAddressThatItsHostChose() {
    finalizeUpgrade();
    fixture.reserve(MATCH, 1, 0, 1);
    fixture.events.runFor(2000);
    Packet packet = new Packet().setField(Field.IN_PORT, ACCESS_PORT).setField(Field.ETH_SOURCE, 7);
    assertEquals(7, forwardPacket(packet).getField(Field.ETH_SOURCE));
  }

  private void finalizeUpgrade() {
    fixture.clusterVersion = VersionRange.SECOND_VERSION;
    fixture.events.runFor(3000);
  }

  private static boolean isMulticast(Packet packet) {
    return (packet.getField(Field.ETH_DESTINATION) & MULTICAST_BIT) != 0;
  }

  private Packet forwardPacket(Packet packet) {
    return listLinkOutputs(packet).getFirst();
  }

  private List<Packet> listLinkOutputs(Packet packet) {
    return source.tables.model.tracePacket(packet, Lookup.TABLES).outputs().stream()
        .filter(output -> output.port() == LINK_PORT)
        .map(Forwarding.Output::packet)
        .toList();
  }
}
