package org.netquorum.model;

import java.util.Objects;
import org.netquorum.inventory.Inventory;
import org.netquorum.inventory.SwitchAttributes;

/** The kinds of entries that are booked on a switch. Ordinals are stored on disk. */
public enum TableKind {
  RULES("max_rules"),
  METERS("max_meters");

  public static final int NO_LIMIT = Integer.MAX_VALUE;

  /**
   * Two rules of the pipeline, two of link probes, the temporary one of a discovery, one of
   * segments, five of Ethernet services, four host filters, and the purge rule.
   */
  public static final int FIXED_RULE_COUNT = 16;

  /** The gate and the entry to the segment tables, which outlive the removal of their link. */
  private static final int LASTING_RULES_PER_LINK = 2;

  private final String attributeName;

  TableKind(String attributeName) {
    this.attributeName = attributeName;
  }

  public String getAttributeName() {
    return attributeName;
  }

  /** Returns an upper bound on the entries of the switch that belong to no reservation. */
  public int countStaticEntries(Inventory inventory, int switchIndex) {
    if (this != RULES) {
      return 0;
    }
    return FIXED_RULE_COUNT
        // The probe rules.
        + inventory.getOutgoingLinks(switchIndex).length
        + LASTING_RULES_PER_LINK * inventory.getAllOutgoingLinks(switchIndex).length
        + SentinelBudget.countBookedEntries(inventory, switchIndex);
  }

  /** Returns the limit that the inventory declares, or {@link #NO_LIMIT}. */
  public int getDeclaredLimit(SwitchAttributes attributes) {
    return Objects.requireNonNullElse(
        this == RULES ? attributes.maxRules() : attributes.maxMeters(), NO_LIMIT);
  }
}
