package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.Demand;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DownReason;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Leg;
import org.netquorum.model.LegRole;
import org.netquorum.model.PathVersion;
import org.netquorum.model.RecordBuffer;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;

class StateSizeTest {
  /** journal/bugs/CRASH-631-growing-records-exhaust-the-heap.md has the measurement. */
  @ParameterizedTest
  @CsvSource({"false, false, 1870", "false, true, 3137", "true, false, 4369", "true, true, 4912"})
  void estimateCoversTheMeasuredHeapOfAnOwner(
      boolean isBidirectional, boolean isProtected, long measuredBytes) {
    StateSize size = new StateSize();
    EncodedRecord record = createRecord(isBidirectional, isProtected);

    size.countRecord(record, 1);
    assertTrue(size.getHeapBytes() >= 1.1 * measuredBytes, "estimate: " + size.getHeapBytes());
    assertEquals(isBidirectional ? size.getIngressBytes(0) : 0, size.getIngressBytes(1));

    size.countRecord(record, -1);
    assertEquals(0, size.getHeapBytes());
    assertEquals(0, size.computeReplicatedBytes(/* sharedRuleCount= */ 0));
  }

  /** Returns a record from switch 0 to switch 1, with a match and paths of two hops. */
  private static EncodedRecord createRecord(boolean isBidirectional, boolean isProtected) {
    DemandOptions options =
        DemandOptions.DEFAULT
            .withService(isBidirectional, DemandOptions.Payload.IPV4)
            .withProtection(
                isProtected ? DemandOptions.Protection.STANDBY : DemandOptions.Protection.NONE);
    List<PathVersion> paths = List.of(new PathVersion(1, new int[] {0, 2}, new int[] {17, 18}, 1));
    List<Leg> legs =
        LegRole.ALL.stream()
            .filter(role ->
                (isBidirectional || !role.isReverse()) && (isProtected || !role.isStandby()))
            .map(role -> new Leg(role, /* isActive= */ true, 1, paths))
            .toList();
    Demand demand = new Demand(0, 1, 1000, new TrafficMatch(1, 0, 0, 0, 0, 0, 2, 0), options);
    return new RecordBuffer()
        .encode(
            new ReservationRecord(
                "r100000",
                0,
                1,
                demand,
                16,
                isBidirectional ? 17 : 0,
                ReservationRecord.Phase.ACTIVE,
                DownReason.NONE,
                1,
                1,
                1,
                0,
                legs,
                0,
                0,
                2));
  }
}
