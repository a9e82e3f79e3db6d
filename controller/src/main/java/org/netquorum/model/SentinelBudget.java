package org.netquorum.model;

import org.netquorum.inventory.Inventory;
import org.netquorum.inventory.SwitchAttributes;

/**
 * The number of table entries for the sentinel rules that show the revalidations of Open vSwitch.
 * Admission does not know the kind of a switch, so it books them on every switch that has no {@code
 * flow_cache_lag_ms} of its own.
 */
public final class SentinelBudget {
  /** What a quiet switch holds, and one transient rule: four confirmations per second. */
  public static final int MIN_COUNT = 9;

  /** Open vSwitch starts at most 200 rounds per second. */
  public static final int MAX_COUNT = 257;

  /** Between those bounds, sentinels get this fraction of {@code max_rules}. */
  private static final int LIMIT_DIVISOR = 64;

  private SentinelBudget() {}

  /** A switch without any limit may hold {@link #MAX_COUNT} instead, unless this is 0. */
  public static int countBookedEntries(Inventory inventory, int switchIndex) {
    SwitchAttributes attributes = inventory.getSwitchAttributes(switchIndex);
    if (attributes.flowCacheLagMillis() != null) {
      return 0;
    }
    Integer maxRules = attributes.maxRules();
    return Math.clamp(maxRules == null ? 0 : maxRules / LIMIT_DIVISOR, MIN_COUNT, MAX_COUNT);
  }
}
