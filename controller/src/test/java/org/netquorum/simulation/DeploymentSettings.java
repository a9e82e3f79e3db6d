package org.netquorum.simulation;

import java.util.List;
import java.util.stream.IntStream;
import org.netquorum.api.Topology;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.Member;
import org.netquorum.reservation.state.RequestLimits;
import org.netquorum.reservation.state.ReservationStateMachine;

/**
 * The shape of a simulated deployment. Controllers 1 to {@code memberCount} found the cluster, and
 * {@code spareCount} more run with empty disks. Controllers and switches are assigned to the
 * regions round-robin.
 *
 * @param regionSpacingMillis the one-way delay between adjacent regions
 * @param maxJitterMicros the longest time for which a runnable thread is descheduled
 * @param topology the physical switches and links; switch {@code i} has the dpid {@code i + 1}
 */
public record DeploymentSettings(
    int memberCount,
    int spareCount,
    int regionCount,
    int regionSpacingMillis,
    int maxJitterMicros,
    ConsensusOptions.Limits limits,
    Topology topology,
    FlowCacheLag flowCacheLag,
    RequestLimits requestLimits,
    int linkLabelCount) {

  /** Returns a deployment for scenarios: one region, little jitter, and the default limits. */
  public static DeploymentSettings create(int memberCount, Topology topology) {
    return new DeploymentSettings(
        memberCount,
        0,
        1,
        0,
        100,
        ConsensusOptions.Limits.DEFAULT,
        topology,
        FlowCacheLag.DEFAULT,
        RequestLimits.DEFAULT,
        ReservationStateMachine.MAX_LINK_LABEL_COUNT);
  }

  public DeploymentSettings withRegions(int count, int spacingMillis) {
    return new DeploymentSettings(
        memberCount,
        spareCount,
        count,
        spacingMillis,
        maxJitterMicros,
        limits,
        topology,
        flowCacheLag,
        requestLimits,
        linkLabelCount);
  }

  public int getControllerCount() {
    return memberCount + spareCount;
  }

  int getControllerRegion(int controllerId) {
    return (controllerId - 1) % regionCount;
  }

  int getSwitchRegion(int switchIndex) {
    return switchIndex % regionCount;
  }

  static String formatRegion(int region) {
    return "region" + region;
  }

  public Member createMember(int id) {
    return new Member(id, formatRegion(getControllerRegion(id)), "host" + id, 1, 2, 3);
  }

  /** Returns the controllers 1 to {@code count}. */
  List<Member> createMembers(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(this::createMember).toList();
  }
}
