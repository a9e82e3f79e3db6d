package org.netquorum.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.netquorum.api.Exclusions;
import picocli.CommandLine.Option;

/** What no path of a reservation may use. */
final class ExclusionOptions {
  @Option(names = "--exclude-switch", paramLabel = "SWITCH", description = "Avoid it; repeatable.")
  private List<String> switches = new ArrayList<>();

  @Option(names = "--exclude-region", paramLabel = "REGION", description = "Avoid it; repeatable.")
  private List<String> regions = new ArrayList<>();

  @Option(
      names = "--exclude-risk-group",
      paramLabel = "NAME",
      description = "Avoid its links; repeatable.")
  private List<String> riskGroups = new ArrayList<>();

  /** Returns nothing without an option. */
  Optional<Exclusions> getExclusions() {
    return Optional.of(
            Exclusions.newBuilder()
                .addAllSwitches(switches)
                .addAllRegions(regions)
                .addAllRiskGroups(riskGroups)
                .build())
        .filter(exclusions -> !exclusions.equals(Exclusions.getDefaultInstance()));
  }
}
