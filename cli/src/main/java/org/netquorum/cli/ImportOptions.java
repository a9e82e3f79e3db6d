package org.netquorum.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.netquorum.api.Topology;
import org.netquorum.topologyfile.ImportDefaults;
import org.netquorum.topologyfile.TopologyFile;
import org.netquorum.topologyfile.TopologyFiles;
import picocli.CommandLine.Option;

/** The options of commands that read a topology file. */
final class ImportOptions {
  @Option(
      names = "--default-capacity-mbps",
      paramLabel = "MBPS",
      description = "The capacity of new links that have none (default: ${DEFAULT-VALUE}).")
  long capacityMbps = ImportDefaults.STANDARD.capacityMbps();

  @Option(
      names = "--default-delay-us",
      paramLabel = "US",
      description =
          "The delay of new links that have none and no coordinates (default: ${DEFAULT-VALUE}).")
  long delayMicros = ImportDefaults.STANDARD.delayMicros();

  @Option(
      names = "--default-regions",
      paramLabel = "REGION",
      split = ",",
      description = "Switches without a region are split over these, from west to east.")
  List<String> regions = ImportDefaults.STANDARD.regions();

  @Option(
      names = "--ports-as-written",
      description =
          "source_port belongs to source, although NetworkX may have swapped the ends of the file's undirected edges.")
  boolean portsAsWritten;

  @Option(
      names = "--capacity-unit",
      paramLabel = "UNIT",
      description = "The unit of a capacity that states none: bps, kbps, mbps, gbps or tbps.")
  String capacityUnit = "";

  @Option(
      names = "--delay-unit",
      paramLabel = "UNIT",
      description = "The unit of a delay that states none: ns, us, ms or s.")
  String delayUnit = "";

  @Option(
      names = "--distance-unit",
      paramLabel = "UNIT",
      description = "The unit of a distance that states none: m or km.")
  String distanceUnit = "";

  TopologyFile readTopology(Path file, Topology stored) throws IOException {
    return TopologyFiles.read(
        file,
        new ImportDefaults(
            capacityMbps,
            delayMicros,
            regions,
            portsAsWritten,
            new ImportDefaults.Units(capacityUnit, delayUnit, distanceUnit)),
        stored);
  }
}
