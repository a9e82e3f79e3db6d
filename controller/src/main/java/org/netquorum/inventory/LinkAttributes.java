package org.netquorum.inventory;

import java.util.List;

/**
 * What the operator declares about one link, beyond the values that the routing index depends on.
 *
 * @param riskGroups sorted and distinct
 */
public record LinkAttributes(List<String> riskGroups) {
  public static final LinkAttributes NONE = new LinkAttributes(List.of());

  public LinkAttributes {
    riskGroups = riskGroups.stream().distinct().sorted().toList();
  }

  long estimateBytes() {
    return riskGroups.stream().mapToLong(name -> 96 + 2L * name.length()).sum();
  }
}
