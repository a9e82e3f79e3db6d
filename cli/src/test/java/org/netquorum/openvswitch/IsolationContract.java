package org.netquorum.openvswitch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.netquorum.openvswitch.DiamondNetwork.H2_ADDRESS;
import static org.netquorum.openvswitch.DiamondNetwork.H3_PORT;
import static org.netquorum.openvswitch.DiamondNetwork.H4_PORT;
import static org.netquorum.openvswitch.Frames.VLAN_7;
import static org.netquorum.openvswitch.Frames.VLAN_8;
import static org.netquorum.openvswitch.Frames.createFrame;
import static org.netquorum.openvswitch.Frames.createLabeledFrame;
import static org.netquorum.openvswitch.Frames.encodeFrame;
import static org.netquorum.operations.Polling.waitUntil;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.api.DeleteTenantRequest;
import org.netquorum.api.Match;
import org.netquorum.api.Tenant;
import org.netquorum.api.TenantEndpoint;
import org.netquorum.openvswitch.Testbed.FrameStream;

/** No host reaches another customer or a link's own protocols, on each datapath. */
abstract class IsolationContract extends ServiceContract {
  private static final int FRAGMENT_FIELD_OFFSET = 20;
  private static final short MORE_FRAGMENTS = 0x2000;
  private static final int UDP_DESTINATION_OFFSET = 36;

  IsolationContract(Datapath datapath) {
    super(datapath);
  }

  /** Regression test of SECURITY-611. */
  @Test
  void portOfATenantReachesOnlyTheReservationsThatNameIt() throws Exception {
    Match portless = TO_H2.toBuilder().clearInPort().setVlan(7).build();
    reservePath("portless", 1, portless);
    int label = client.reserve(createRequest("label", 1).build()).getBindingLabel();
    reservePath(
        "own", 1, Match.newBuilder().setInPort(H4_PORT).setVlan(8).setEgressPort(H3_PORT).build());
    try (FrameStream stream = startConformingStream(createFrame(VLAN_7))) {
      client.putTenant(
          Tenant.newBuilder()
              .setName("other")
              .addEndpoints(TenantEndpoint.newBuilder().setSwitch("s1").setPort(H4_PORT))
              .build());
      repairs.add(
          () -> client.deleteTenant(DeleteTenantRequest.newBuilder().setName("other").build()));
      waitUntil(
          () -> network.listFlows("s1"),
          rules ->
              rules.size() == 3
                  && countMatching(rules, "reg13=0/0x80000000") == 1
                  && countMatching(rules, "reg13=0/0xc0000000") == 1);
      stopAndAssertDelivered("h2", stream);
    }
    // The reply follows a revalidation, which also covers the changes above.
    reservePath("later", 1, TO_H2.toBuilder().clearInPort().setVlan(9).build());
    assertDeliveredFromH4("h3", createFrame(VLAN_8));

    addForeignRuleAndPurgeCache("table=100,metadata=0,actions=output:" + DiamondNetwork.H1_PORT);
    assertDeliveredFromH4("h1", createFrame(VLAN_7));
    try (FrameStream _ = testbed.startStream("h4", createLabeledFrame(label), 70)) {
      waitUntil(() -> countPackets("s1", "table=0,priority=39900"), count -> count >= 10);
    }
    assertEquals(0, countPackets("s1", "table=0,priority=40001"));

    // The packets of h4 now arrive at the source of this reservation on a link.
    client.reserve(
        createRequest("neighbor", 1)
            .setSource("s2")
            .setMatch(portless.toBuilder().setEgressPort(H3_PORT))
            .build());
    addForeignRule("s2", "table=100,metadata=0,actions=in_port");
    addForeignRule(
        "s1", "table=100,priority=40001,in_port=1,actions=output:" + DiamondNetwork.H1_PORT);
    addForeignRuleAndPurgeCache(
        "table=100,priority=40000,in_port=%d,actions=output:1".formatted(H4_PORT));
    assertDeliveredFromH4("h1", createFrame(VLAN_7));
  }

  /** Regression test of SECURITY-23. */
  @Test
  void foreignRuleAboveTheDropRuleSendsNoLabelOntoALink() throws Exception {
    int label =
        client.reserve(createRequest("neighbor", 1).setSource("s2").build()).getBindingLabel();
    addForeignRule(
        "s1",
        "priority=42000,in_port=%d,dl_dst=00:00:00:00:00:00/01:00:00:00:00:00,actions=output:1"
            .formatted(H4_PORT));
    addForeignRule("s1", "table=100,in_port=12,ip,actions=push_mpls:0x8847,output:1");
    waitUntil(
        () -> countMatching(network.listStaticRules("s1"), "priority=42001,mpls"),
        count -> count == 1);
    // The reply follows a revalidation.
    reservePath("later", 1, TO_H2);
    try (FrameStream _ = testbed.startStream("h4", createLabeledFrame(label), 70)) {
      waitUntil(() -> countPackets("s1", "table=0,priority=42001"), count -> count >= 10);
    }
    assertEquals(0, countPackets("s2", "table=0,priority=40001"));
    // OUTAGE-881: the filter passes the binding labels of its own switch.
    int localLabel = client.reserve(createRequest("local", 1).build()).getBindingLabel();
    try (FrameStream _ = testbed.startStream("h4", createLabeledFrame(localLabel), 70)) {
      waitUntil(() -> countPackets("s1", "table=0,priority=40001"), count -> count >= 10);
    }
    waitUntil(
        () -> client.getStatus().getProblemsList().toString(),
        problems -> problems.contains("can send labels onto a link: table 100"));
  }

  /** Regression test of SECURITY-615 and of the BFD address of SECURITY-616. */
  @Test
  void handoffTableGetsNoFrameThatALinkWouldTakeForItsOwn() throws Exception {
    addForeignRuleAndPurgeCache("table=100,actions=output:" + H4_PORT);
    byte[] bfd = createFrame();
    ByteBuffer.wrap(bfd).putShort(UDP_DESTINATION_OFFSET, (short) 3784);
    byte[] fromBfdAddress = createFrame();
    ByteBuffer.wrap(fromBfdAddress).put(6, HexFormat.of().parseHex("002320000001"));
    assertDelivered("h4", createFrame(VLAN_7, VLAN_8));
    assertDropped(bfd);
    byte[] firstFragment = bfd.clone();
    ByteBuffer.wrap(firstFragment).putShort(FRAGMENT_FIELD_OFFSET, MORE_FRAGMENTS);
    assertDropped(firstFragment);
    assertDropped(fromBfdAddress);
    for (String type : List.of("8100", "88a8")) {
      byte[] frame = encodeFrame("8100000081000000" + type + "0000" + "884700010140");
      assertDropped(Arrays.copyOf(frame, 1400));
    }

    addForeignRuleAndPurgeCache(
        "priority=34950,in_port=%d,udp,tp_dst=3784,actions=goto_table:100"
            .formatted(DiamondNetwork.H1_PORT));
    assertDelivered("h4", bfd);
    reservePath("bfd", 1, TO_H2.toBuilder().setIpv4Destination(H2_ADDRESS + "/32").build());
    assertDelivered("h2", bfd);
    assertDropped(fromBfdAddress);
  }

  /**
   * Regression test of SECURITY-610. The cached flow of one tag covers the older one of two tags,
   * and the first stream puts its mask first in the order of the search.
   */
  @Test
  void releaseStopsTheTrafficOfOverlappingCachedFlows() throws Exception {
    reservePath("released", 20, TO_H2);
    // This keeps the shared rules of the long path to h2.
    reservePath("kept", 10, TO_H2.toBuilder().setInPort(H4_PORT).build());
    try (FrameStream first = startConformingStream(createFrame(VLAN_8))) {
      waitUntilSent(first, 10);
      try (FrameStream twoTags = testbed.startStream("h1", createFrame(VLAN_7, VLAN_8), 500)) {
        // The exact-match cache takes one packet in 100.
        waitUntilSent(twoTags, 750);
        try (FrameStream oneTag = startConformingStream(createFrame(VLAN_7))) {
          waitUntilSent(oneTag, 10);
          releaseReservation(client, "released");
          assertDropped(createFrame(VLAN_7, VLAN_8));
        }
      }
    }
    if (datapath == Datapath.KERNEL) {
      assertEquals(0, countMatching(network.listStaticRules("s1"), "pkt_mark"));
    }
  }

  /** No cached flow of an earlier stream takes a frame after the call. */
  private void addForeignRuleAndPurgeCache(String rule) {
    addForeignRule("s1", rule);
    testbed.runScript("s1", "ovs-appctl -t $PWD/control.sock revalidator/purge");
  }

  private void assertDeliveredFromH4(String host, byte[] frame) throws Exception {
    try (FrameStream stream = testbed.startStream("h4", frame, CONFORMING_FRAMES_PER_SECOND)) {
      waitUntilSent(stream, 10);
      stopAndAssertDelivered(host, stream);
    }
  }

  private static long countMatching(List<String> rules, String text) {
    return rules.stream().filter(rule -> rule.contains(text)).count();
  }
}
