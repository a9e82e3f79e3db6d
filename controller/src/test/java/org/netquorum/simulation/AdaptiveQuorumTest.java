package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.QuorumServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.SetQuorumRequest;
import org.netquorum.model.EventQueue;

/** Twelve controllers in four regions under a read-heavy load, with and without the policy. */
@Tag("simulation")
class AdaptiveQuorumTest {
  private static final int MEMBER_COUNT = 12;
  private static final int WRITES_PER_SECOND = 25;
  private static final int READ_INTERVAL_MILLIS = 2;
  private static final int SETTLING_MILLIS = 6_000;
  private static final int MEASURED_MILLIS = 4_000;
  private static final List<Integer> ALL_IDS =
      IntStream.rangeClosed(1, MEMBER_COUNT).boxed().toList();

  private record MeanMillis(double read, double installation) {}

  @ParameterizedTest
  @CsvSource({"0, 8, 1.1", "2, 0.9, 1.25"})
  void policySpeedsUpReadsAndHardlyDelaysInstallations(
      int slowCount, double minReadGain, double maxInstallationRatio) {
    MeanMillis majority = measureLatencies(/* pinsMajority= */ true, slowCount);
    MeanMillis adaptive = measureLatencies(/* pinsMajority= */ false, slowCount);
    String figures = "adaptive " + adaptive + ", majority " + majority;
    assertTrue(majority.read() >= minReadGain * adaptive.read(), figures);
    assertTrue(adaptive.installation() <= maxInstallationRatio * majority.installation(), figures);
  }

  /** The last {@code slowCount} controllers get 150 ms of extra delay once W has settled. */
  private static MeanMillis measureLatencies(boolean pinsMajority, int slowCount) {
    SimulatedDeployment deployment = OpenLoopLoad.createDeployment(MEMBER_COUNT, 4, 12);
    OpenLoopLoad load = new OpenLoopLoad(deployment);
    load.connectSwitches(_ -> ALL_IDS);
    if (pinsMajority) {
      var request =
          SetQuorumRequest.newBuilder()
              .setClass_("reservation")
              .setWriteQuorum(MEMBER_COUNT / 2 + 1)
              .setReadQuorum(MEMBER_COUNT / 2)
              .build();
      deployment
          .retryCall(ALL_IDS, QuorumServiceGrpc.getSetQuorumMethod(), request)
          .awaitResponse();
    }
    load.runLoad(500, WRITES_PER_SECOND);
    List<Long> readNanos = new ArrayList<>();
    repeatReads(deployment, ALL_IDS.subList(0, MEMBER_COUNT - slowCount), readNanos);
    load.runLoad(SETTLING_MILLIS / 2, WRITES_PER_SECOND);
    for (int id : ALL_IDS.reversed().subList(0, slowCount)) {
      deployment.getNetwork().setExtraDelayMillis(id, 150);
    }
    load.runLoad(SETTLING_MILLIS / 2, WRITES_PER_SECOND);
    readNanos.clear();
    long startNanos = deployment.getNanos();
    load.runLoad(MEASURED_MILLIS, WRITES_PER_SECOND);
    var results = load.awaitResults(result -> result.startNanos() >= startNanos);
    assertEquals(List.of(), OpenLoopLoad.selectFailures(results));
    return new MeanMillis(
        readNanos.stream().mapToLong(Long::longValue).average().orElseThrow()
            / EventQueue.MILLISECOND,
        results.stream().mapToLong(OpenLoopLoad.Result::latencyMillis).average().orElseThrow());
  }

  private static void repeatReads(
      SimulatedDeployment deployment, List<Integer> controllerIds, List<Long> latenciesNanos) {
    var read =
        deployment.startCall(
            deployment.drawElement(controllerIds),
            ReservationServiceGrpc.getGetReservationMethod(),
            GetReservationRequest.newBuilder().setId("r1").build());
    read.addCallback(() -> {
      assertEquals(Reason.REASON_UNSPECIFIED, read.getReason());
      latenciesNanos.add(deployment.getNanos() - read.getStartNanos());
    });
    deployment
        .getEvents()
        .schedule(
            READ_INTERVAL_MILLIS * EventQueue.MILLISECOND,
            () -> repeatReads(deployment, controllerIds, latenciesNanos));
  }
}
