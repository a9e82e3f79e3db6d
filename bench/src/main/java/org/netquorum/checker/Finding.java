package org.netquorum.checker;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The result of one check: how much evidence it had, and its violations. */
public final class Finding {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private final String name;
  private final String evidenceUnit;
  private final List<String> examples = new ArrayList<>();
  private long evidenceCount;
  private long violationCount;

  Finding(String name, String evidenceUnit) {
    this.name = name;
    this.evidenceUnit = evidenceUnit;
  }

  void addEvidence(long count) {
    evidenceCount += count;
  }

  @FormatMethod
  void addViolation(String format, @Nullable Object... arguments) {
    if (violationCount++ < MAX_EXAMPLE_COUNT) {
      examples.add(String.format(Locale.ROOT, format, arguments));
    }
  }

  public String getName() {
    return name;
  }

  public long getEvidenceCount() {
    return evidenceCount;
  }

  public long getViolationCount() {
    return violationCount;
  }

  /** Returns one line with the verdict, followed by the first violations. */
  @Override
  public String toString() {
    String verdict =
        violationCount > 0
            ? violationCount + " VIOLATED"
            : evidenceCount > 0 ? "ok" : "no evidence";
    return String.format(
            Locale.ROOT, "%-28s %-14s %,11d %s", name, verdict, evidenceCount, evidenceUnit)
        + examples.stream().map(example -> "\n    " + example).collect(Collectors.joining());
  }
}
