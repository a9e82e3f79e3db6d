package org.netquorum.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationState;

class MeasurementsTest {
  private Measurements measurements = new Measurements(List.of(), 1_000_000);

  private void recordWrite(
      long scheduledMillis, long endMillis, ReservationState waitFor, Reason reason) {
    Operation write =
        Operation.createForId(scheduledMillis * 1000, Operation.Kind.RESIZE, "", "r", 1);
    measurements.recordStart(write);
    measurements.recordResult(
        write,
        waitFor,
        new RequestSender.Result(reason, endMillis * 1000, Double.NaN, true, new int[0]));
  }

  @Test
  void writeGapBelongsToThePhaseInWhichItStarts() {
    Phase phase = new Phase("first", 1, 1, 0, Map.of(Operation.Kind.RESIZE, 1.0));
    measurements = new Measurements(List.of(phase, phase.withSettings("name=second")), 1_000_000);
    recordWrite(800, 1300, ReservationState.INSTALLED, Reason.REASON_UNSPECIFIED);
    recordWrite(1400, 1420, ReservationState.INSTALLED, Reason.REASON_UNSPECIFIED);
    JsonNode report = new ObjectMapper().valueToTree(measurements.toReport());
    assertEquals(500, report.at("/phases/0/longest_write_gap_ms").asDouble());
    assertEquals(20, report.at("/phases/1/longest_write_gap_ms").asDouble());
  }

  @Test
  void latencyStartsAtTheScheduledTimeAndEveryOutcomeIsCounted() {
    recordWrite(-5, 900, ReservationState.INSTALLED, Reason.REASON_UNSPECIFIED);
    recordWrite(0, 10, ReservationState.COMMITTED, Reason.REASON_UNSPECIFIED);
    recordWrite(100, 130, ReservationState.INSTALLED, Reason.REASON_UNSPECIFIED);
    recordWrite(200, 201, ReservationState.INSTALLED, Reason.NO_CAPACITY);
    recordWrite(300, 800, ReservationState.INSTALLED, Reason.OUTCOME_UNKNOWN);
    recordWrite(980, 1000, ReservationState.INSTALLED, Reason.REASON_UNSPECIFIED);
    JsonNode report = new ObjectMapper().valueToTree(measurements.toReport());
    assertEquals(
        "{\"NO_CAPACITY\":1,\"OK\":3,\"OUTCOME_UNKNOWN\":1}",
        report.get("outcome_counts").toString());
    assertEquals(3, report.get("operations_per_second").asDouble());
    assertEquals(10, report.at("/commit_ms/max").asDouble(), 0.1);
    assertEquals(30, report.at("/install_ms/max").asDouble(), 0.1);
    assertEquals(500, report.at("/write_ms/max").asDouble(), 1);
    assertEquals(700, report.get("longest_write_gap_ms").asDouble());
    assertEquals(2, report.get("timeline").size());
    assertEquals("{\"0\":1}", report.get("failure_counts_by_start_second").toString());
  }
}
