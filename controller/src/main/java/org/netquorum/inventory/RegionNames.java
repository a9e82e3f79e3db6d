package org.netquorum.inventory;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds region names that differ only in case, punctuation or Unicode form. Regions are compared
 * exactly, so two spellings of one name would become two regions.
 */
public final class RegionNames {
  private final Map<String, String> otherSpellings = new HashMap<>();

  public RegionNames(Stream<String> names) {
    Map<String, String> firstSpellings = new HashMap<>();
    for (String name : names.distinct().toList()) {
      String first = firstSpellings.putIfAbsent(foldName(name), name);
      if (first != null) {
        otherSpellings.put(name, first);
        otherSpellings.put(first, name);
      }
    }
  }

  /** Returns the end of an error message about {@code name}, or null if it has one spelling. */
  public @Nullable String describeConflict(String name) {
    return describeConflict("region", name);
  }

  /** Likewise for names of another {@code kind} that are compared exactly, such as risk groups. */
  public @Nullable String describeConflict(String kind, String name) {
    String other = otherSpellings.get(name);
    return other == null
        ? null
        : "is another spelling of the %s \"%s\"; use one".formatted(kind, other);
  }

  private static String foldName(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFKC)
        .toLowerCase(Locale.ROOT)
        .strip()
        .replaceAll("[\\s_-]+", "-");
  }
}
