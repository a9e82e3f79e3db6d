package org.netquorum.security;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What an API token permits. Each role includes the roles declared before it. */
public enum Role {
  /** Reads and watches. */
  READER,
  /** Also reserves, resizes and releases. */
  APPLICATION,
  /** Also changes the inventory, the quorums and the membership. */
  OPERATOR;

  public boolean includes(Role required) {
    return compareTo(required) >= 0;
  }

  /** Returns the name used in files and messages. */
  @JsonValue
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
