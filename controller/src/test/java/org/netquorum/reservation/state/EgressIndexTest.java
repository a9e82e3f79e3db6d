package org.netquorum.reservation.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.Demand;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.RecordBuffer;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;

class EgressIndexTest {
  @ParameterizedTest
  @CsvSource({"5, 6, false", "5, 5, true", "0, 6, true", "5, 0, true", "0, 0, true"})
  void recordsAreReadOnlyIfTheVlanOfAnIpv4EgressOverlaps(
      int ipv4Vlan, int egressVlan, boolean overlaps) {
    Demand ipv4 = new Demand(0, 1, 1000, new TrafficMatch(1, ipv4Vlan, 0, 0, 0, 0, 10, 0));
    EgressIndex index = new EgressIndex();
    index.countRecord(
        new RecordBuffer()
            .encode(
                new ReservationRecord(
                    "r",
                    0,
                    1,
                    ipv4,
                    16,
                    ReservationRecord.Phase.DOWN,
                    1,
                    1,
                    0,
                    1,
                    List.of(),
                    0,
                    0,
                    1)),
        /* sign= */ 1);
    Demand service =
        new Demand(
            2,
            1,
            1000,
            new TrafficMatch(1, 7, 0, 0, 0, 0, 10, egressVlan),
            DemandOptions.DEFAULT.withService(false, DemandOptions.Payload.ETHERNET));

    assertEquals(overlaps, index.mayConflict(service));
  }
}
