package org.netquorum.inventory;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the operator declares about one switch. A null value is unset.
 *
 * @param flowCacheLagMillis replaces the lag of the cluster's configuration
 * @param supportsOverlappingPrefixes the switch is unaffected by WRONG-55, whatever its version
 * @param accessCapacitiesMbps by port number; each capacity applies to both directions
 * @param drainedPorts see {@link Drains}; no topology file changes them
 */
public record SwitchAttributes(
    @Nullable Integer maxRules,
    @Nullable Integer maxMeters,
    @Nullable Integer flowCacheLagMillis,
    boolean supportsOverlappingPrefixes,
    Map<Integer, Long> accessCapacitiesMbps,
    Set<Integer> drainedPorts) {
  public static final SwitchAttributes NONE =
      new SwitchAttributes(null, null, null, false, Map.of(), Set.of());

  public SwitchAttributes {
    accessCapacitiesMbps =
        ImmutableSortedMap.copyOf(accessCapacitiesMbps, Integer::compareUnsigned);
    drainedPorts = ImmutableSortedSet.copyOf(Integer::compareUnsigned, drainedPorts);
  }

  public SwitchAttributes withDrainedPorts(Set<Integer> ports) {
    return new SwitchAttributes(
        maxRules,
        maxMeters,
        flowCacheLagMillis,
        supportsOverlappingPrefixes,
        accessCapacitiesMbps,
        ports);
  }

  /** Returns the heap that these attributes and the bookings of their ports take. */
  long estimateBytes() {
    return equals(NONE) ? 0 : 192 + 128L * (accessCapacitiesMbps.size() + drainedPorts.size());
  }
}
