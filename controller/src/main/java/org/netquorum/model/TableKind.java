package org.netquorum.model;

import java.util.Objects;
import org.netquorum.inventory.SwitchAttributes;

/** The kinds of entries that are booked on a switch. Ordinals are stored on disk. */
public enum TableKind {
  RULES("max_rules"),
  METERS("max_meters");

  public static final int NO_LIMIT = Integer.MAX_VALUE;

  private final String attributeName;

  TableKind(String attributeName) {
    this.attributeName = attributeName;
  }

  public String getAttributeName() {
    return attributeName;
  }

  /** Returns the limit that the inventory declares, or {@link #NO_LIMIT}. */
  public int getDeclaredLimit(SwitchAttributes attributes) {
    return Objects.requireNonNullElse(
        this == RULES ? attributes.maxRules() : attributes.maxMeters(), NO_LIMIT);
  }
}
