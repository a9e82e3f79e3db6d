package org.netquorum.admission;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import org.junit.jupiter.api.Test;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.bench.Operation;
import org.netquorum.bench.Operation.Kind;
import org.netquorum.history.NetworkIndex;

class SequentialAdmissionTest {
  private static Operation createWrite(Kind kind, String id, long bandwidthMbps) {
    return new Operation(
        0, kind, "", id, "a", 0, "b", bandwidthMbps, 100, Operation.Options.DEFAULT);
  }

  @Test
  void writesUseTheFastestLinkWithCapacityAndARefusedResizeKeepsItsBooking() {
    Topology.Builder topology =
        Topology.newBuilder()
            .addNodes(Node.newBuilder().setId("a"))
            .addNodes(Node.newBuilder().setId("b"));
    for (int port = 1; port <= 2; port++) {
      topology.addLinks(
          Link.newBuilder()
              .setSource("a")
              .setTarget("b")
              .setSourcePort(port)
              .setTargetPort(port)
              .setCapacityMbps(100L * port)
              .setDelayUs(port));
    }
    SequentialAdmission admission = new SequentialAdmission(new NetworkIndex(topology.build()));
    assertArrayEquals(new int[] {0}, admission.applyWrite(createWrite(Kind.RESERVE, "first", 90)));
    assertArrayEquals(new int[] {0}, admission.applyWrite(createWrite(Kind.RESIZE, "first", 100)));
    assertNull(admission.applyWrite(createWrite(Kind.RESIZE, "first", 201)));
    assertArrayEquals(new int[] {2}, admission.applyWrite(createWrite(Kind.RESERVE, "second", 1)));
    assertArrayEquals(new int[] {2}, admission.applyWrite(createWrite(Kind.RESIZE, "first", 199)));
    assertNull(admission.applyWrite(createWrite(Kind.RESERVE, "third", 101)));
    assertArrayEquals(new int[] {2}, admission.applyWrite(createWrite(Kind.RELEASE, "first", 0)));
    assertArrayEquals(new int[] {2}, admission.applyWrite(createWrite(Kind.RESERVE, "third", 101)));
  }
}
