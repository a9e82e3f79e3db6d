package org.netquorum.server.status;

import static java.util.stream.Collectors.joining;

import java.util.stream.Stream;

/** The lines of the status that name elements. Their length is bounded. */
final class ProblemText {
  private static final int MAX_NAMES_PER_LINE = 10;

  private ProblemText() {}

  /** Returns one line, or none if {@code count} is 0. */
  static Stream<String> describeElements(String description, int count, Stream<String> names) {
    return count == 0
        ? Stream.empty()
        : Stream.of("%s: %d (%s)".formatted(description, count, joinNames(count, names)));
  }

  /** Consumes only the first of the {@code count} names. */
  static String joinNames(int count, Stream<String> names) {
    int omittedCount = count - MAX_NAMES_PER_LINE;
    return names
        .limit(MAX_NAMES_PER_LINE)
        .collect(joining(", ", "", omittedCount > 0 ? " and " + omittedCount + " more" : ""));
  }
}
