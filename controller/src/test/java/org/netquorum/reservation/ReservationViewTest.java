package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.ReservationRecord;

class ReservationViewTest {
  /** A restore sets the retired revision of a {@code DOWN} record to 0. */
  @ParameterizedTest
  @CsvSource({"5, true", "0, false"})
  void releaseWithoutPathsIsConfirmedOnlyIfTheIngressHadStopped(
      long confirmedRevision, boolean expected) {
    ReservationRecord record =
        new ReservationRecord(
            "r",
            0,
            1,
            new Demand(0, 1, 1000, null),
            1 << 19,
            ReservationRecord.Phase.RELEASED,
            100,
            6,
            confirmedRevision,
            6,
            List.of(),
            0,
            0,
            1);
    assertEquals(
        expected,
        new ReservationView(record, Inventory.EMPTY, /* installed= */ false).isTrafficStopped());
  }
}
