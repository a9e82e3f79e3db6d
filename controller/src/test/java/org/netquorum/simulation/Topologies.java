package org.netquorum.simulation;

import java.util.random.RandomGenerator;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.model.SentinelBudget;
import org.netquorum.model.TableKind;

/** Generates the physical networks of simulated deployments. */
public final class Topologies {
  /** Every link's delay is a multiple of this. */
  public static final long DELAY_UNIT_MICROS = 10_000;

  /** More than twice what all reservations of a workload can book. */
  public static final long UNLIMITED_MBPS = 1_000_000;

  /** The {@code in_port} of all matches in a topology {@link #addSwitchLimits with limits}. */
  public static final int ACCESS_PORT = 90;

  private Topologies() {}

  /** Gives each switch a capacity on its access port, and most of them small tables. */
  static Topology addSwitchLimits(Topology unlimited, RandomGenerator random) {
    Topology.Builder topology = unlimited.toBuilder();
    for (Node.Builder node : topology.getNodesBuilderList()) {
      long linkCount =
          unlimited.getLinksList().stream()
              .filter(link ->
                  link.getSource().equals(node.getId()) || link.getTarget().equals(node.getId()))
              .count();
      node.addAccessPortsBuilder().setPort(ACCESS_PORT).setCapacityMbps(random.nextInt(80, 300));
      if (random.nextInt(4) > 0) {
        node.setMaxRules(
            3 * (int) linkCount
                + SentinelBudget.MIN_COUNT
                + TableKind.FIXED_RULE_COUNT
                + random.nextInt(3, 15));
      }
      if (random.nextBoolean()) {
        node.setMaxMeters(random.nextInt(2, 8));
      }
    }
    return topology.build();
  }

  public static boolean hasSwitchLimits(Topology topology) {
    return topology.getNodes(0).getAccessPortsCount() > 0;
  }

  public static String formatSwitchId(int switchIndex) {
    return "s" + switchIndex;
  }

  /** Returns switches without links. */
  public static Topology createSwitches(int switchCount) {
    Topology.Builder topology = Topology.newBuilder();
    for (int index = 0; index < switchCount; index++) {
      topology.addNodesBuilder().setId(formatSwitchId(index));
    }
    return topology.build();
  }

  /**
   * Returns a ring with random chords, some of them parallel links. A third of the links never
   * fill.
   */
  static Topology drawRingWithChords(int switchCount, RandomGenerator random) {
    Topology.Builder topology = createSwitches(switchCount).toBuilder();
    int[] lastPorts = new int[switchCount];
    int linkCount = switchCount + random.nextInt(1, switchCount);
    for (int index = 0; index < linkCount; index++) {
      int source = index < switchCount ? index : random.nextInt(switchCount);
      int target =
          (source + (index < switchCount ? 1 : random.nextInt(1, switchCount))) % switchCount;
      topology
          .addLinksBuilder()
          .setSource(formatSwitchId(source))
          .setSourcePort(++lastPorts[source])
          .setTarget(formatSwitchId(target))
          .setTargetPort(++lastPorts[target])
          .setCapacityMbps(random.nextInt(3) == 0 ? UNLIMITED_MBPS : random.nextInt(60, 400))
          .setDelayUs(random.nextInt(1, 5) * DELAY_UNIT_MICROS);
    }
    return topology.build();
  }
}
