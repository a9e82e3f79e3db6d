package org.netquorum.simulation;

import java.util.random.RandomGenerator;
import org.netquorum.api.Topology;

/** Generates the physical networks of simulated deployments. */
public final class Topologies {
  /** Every link's delay is a multiple of this. */
  public static final long DELAY_UNIT_MICROS = 10_000;

  /** More than twice what all reservations of a workload can book. */
  public static final long UNLIMITED_MBPS = 1_000_000;

  private Topologies() {}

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
