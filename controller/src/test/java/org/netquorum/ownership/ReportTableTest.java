package org.netquorum.ownership;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.Member;
import org.netquorum.ownership.ControllerStatus.State;
import org.netquorum.ownership.wire.ControllerLoad;
import org.netquorum.ownership.wire.ControllerReport;
import org.netquorum.runtime.PeerHealth;

class ReportTableTest {
  private static final List<Member> MEMBERS = List.of(new Member(2, "r", "host", 0, 0, 0));

  private boolean isDegraded;
  private final ReportTable reports =
      new ReportTable(
          /* localId= */ 1,
          new PeerHealth() {
            @Override
            public boolean isAlive(int controllerId) {
              return true;
            }

            @Override
            public boolean isDegraded(int controllerId) {
              return isDegraded;
            }

            @Override
            public long getRoundTripNanos(int controllerId) {
              return 0;
            }
          });

  @ParameterizedTest
  @CsvSource({"true, LAGGING", "false, FAILED"})
  void unreadyControllerFailsOnlyIfItAppliesNoEntries(boolean isLagging, State expected) {
    assertEquals(
        expected,
        repeatReport(
            ControllerReport.newBuilder()
                .setLoad(ControllerLoad.newBuilder().setLagging(isLagging))));
  }

  @ParameterizedTest
  @CsvSource({"true, DEGRADED", "false, SLOW"})
  void degradedControllerKeepsItsSwitchesDuringALargeTakeover(
      boolean isInTakeover, State expected) {
    isDegraded = true;
    assertEquals(
        expected,
        repeatReport(
            ControllerReport.newBuilder()
                .setReady(true)
                .setLoad(ControllerLoad.newBuilder().setInLargeTakeover(isInTakeover))));
  }

  /** Returns the state after 6 s. */
  private State repeatReport(ControllerReport.Builder report) {
    State state = null;
    for (long nowNanos = 0; nowNanos <= 6_000_000_000L; nowNanos += 500_000_000) {
      reports.addReport(2, report.build(), nowNanos);
      state = reports.assessMembers(MEMBERS, MEMBERS, nowNanos).getFirst().state();
    }
    return state;
  }
}
