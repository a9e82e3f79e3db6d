package org.netquorum.topologyfile;

import java.util.List;

/**
 * The values used where a file gives none.
 *
 * @param regions switches without a region are split evenly over these, from west to east
 * @param portsAsWritten whether {@code source_port} belongs to {@code source} even in a file whose
 *     writer may have swapped the ends of undirected edges
 */
public record ImportDefaults(
    long capacityMbps,
    long delayMicros,
    List<String> regions,
    boolean portsAsWritten,
    Units units) {
  /** The units of the numbers whose key and value state none. With "", such a number is refused. */
  public record Units(String capacity, String delay, String distance) {
    public static final Units NONE = new Units("", "", "");
  }

  public static final ImportDefaults STANDARD =
      new ImportDefaults(10_000, 1_000, List.of("default"), false);

  public ImportDefaults(
      long capacityMbps, long delayMicros, List<String> regions, boolean portsAsWritten) {
    this(capacityMbps, delayMicros, regions, portsAsWritten, Units.NONE);
  }

  public ImportDefaults {
    LinkValues.validateUnits(units);
    if (capacityMbps < 1 || capacityMbps > LinkValues.MAX_CAPACITY_MBPS) {
      throw new IllegalArgumentException(
          "default capacity_mbps %d must be in the range 1 to %d"
              .formatted(capacityMbps, LinkValues.MAX_CAPACITY_MBPS));
    }
    if (delayMicros < 0 || delayMicros > LinkValues.MAX_DELAY_MICROS) {
      throw new IllegalArgumentException(
          "default delay_us %d must be in the range 0 to %d"
              .formatted(delayMicros, LinkValues.MAX_DELAY_MICROS));
    }
    if (regions.isEmpty() || regions.stream().anyMatch(String::isBlank)) {
      throw new IllegalArgumentException("regions " + regions + " must be non-empty names");
    }
  }

  public ImportDefaults withRegions(List<String> newRegions) {
    return new ImportDefaults(
        capacityMbps, delayMicros, List.copyOf(newRegions), portsAsWritten, units);
  }
}
