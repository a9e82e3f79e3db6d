package org.netquorum.model;

import java.util.Locale;

/** The classes of state; each has its own quorums. Ordinals are stored on disk. */
public enum StateClass {
  RESERVATION,
  OWNERSHIP,
  TOPOLOGY,
  LOAD;

  public boolean isStrong() {
    return this == RESERVATION || this == OWNERSHIP;
  }

  /** Returns the name used in the API. */
  public String getApiName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
