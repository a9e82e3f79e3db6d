package org.netquorum.topologyfile;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the values that an import derived, defaulted or dropped, by description. */
final class ImportSummary {
  private final Map<String, Integer> counts = new TreeMap<>();

  void count(String description) {
    counts.merge(description, 1, Integer::sum);
  }

  List<String> formatLines() {
    return counts.entrySet().stream().map(line -> line.getKey() + ": " + line.getValue()).toList();
  }
}
