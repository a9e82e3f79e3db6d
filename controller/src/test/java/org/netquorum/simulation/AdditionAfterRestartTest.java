package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.netquorum.api.AddControllerRequest;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.Topology;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.simulation.ClusterSettings;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.Member;
import org.netquorum.reservation.state.RequestLimits;
import org.netquorum.reservation.state.ReservationStateMachine;

/** The steps that once showed OUTAGE-63. No seed is known to fail. */
class AdditionAfterRestartTest {
  private static final int FOUNDER_COUNT = 3;
  private static final int SPARE_COUNT = 4;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void controllersCatchUpAfterARestartOfAllMembers(long seed) {
    var random = new SplittableRandom(seed);
    Topology.Builder topology = Topology.newBuilder();
    topology.addNodesBuilder().setId("a");
    var settings =
        new DeploymentSettings(
            FOUNDER_COUNT,
            SPARE_COUNT,
            random.nextInt(1, 4),
            random.nextInt(3),
            random.nextBoolean() ? 100 : 5000,
            seed % 2 == 0 ? ConsensusOptions.Limits.DEFAULT : ClusterSettings.SMALL_LIMITS,
            topology.build(),
            FlowCacheLag.DEFAULT,
            RequestLimits.DEFAULT,
            ReservationStateMachine.MAX_LINK_LABEL_COUNT);
    var deployment = new SimulatedDeployment(settings, random);
    List<ControllerHost> founders = deployment.getHosts().subList(0, FOUNDER_COUNT);
    List<ControllerHost> spares = deployment.getHosts().stream().skip(FOUNDER_COUNT).toList();
    spares.forEach(ControllerHost::wipeDisk);
    deployment.loadInventory();
    founders.forEach(ControllerHost::killProcess);
    for (ControllerHost founder : founders) {
      deployment.getEvents().runFor(random.nextInt(300));
      founder.startProcess();
    }
    deployment.runUntil(
        10_000,
        "the founders are ready",
        () -> founders.stream().allMatch(ControllerHost::isReady));

    for (ControllerHost spare : spares) {
      deployment.getEvents().runFor(random.nextInt(1000));
      spare.degradeDisk(random.nextInt(1, 100));
      spare.startProcess();
      deployment.getEvents().runFor(random.nextInt(1000));
      Member member = settings.createMember(spare.getId());
      var call =
          deployment.startCall(
              deployment.drawElement(founders).getId(),
              ClusterServiceGrpc.getAddControllerMethod(),
              AddControllerRequest.newBuilder()
                  .setId(Member.formatId(member.id()))
                  .setRegion(member.region())
                  .setHost(member.host())
                  .setPeerPort(member.peerPort())
                  .setApiPort(member.apiPort())
                  .setOpenflowPort(member.openflowPort())
                  .build());
      deployment.runUntil(40_000, "the addition ends", call::isComplete);
      assertTrue(call.isSuccessful(), call::toString);
      deployment.runUntil(10_000, "the new member is ready", spare::isReady);
    }
  }
}
