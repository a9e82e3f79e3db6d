package org.netquorum.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.netquorum.topologyfile.Shape;
import org.netquorum.topologyfile.TopologyFile;
import org.netquorum.topologyfile.TopologyFiles;
import org.netquorum.topologyfile.TopologyGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code topology generate} command. */
@Command(
    name = "generate",
    showDefaultValues = true,
    description = "Generates a synthetic carrier network with four links per switch.")
@SuppressWarnings("NullAway.Init")
final class TopologyGenerateCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(paramLabel = "OUTPUT", description = "The JSON file to write.")
  Path output;

  @Option(names = "--switches", paramLabel = "COUNT", description = "The number of switches.")
  int switchCount = 30_000;

  @Option(names = "--regions", paramLabel = "COUNT", description = "The number of regions, 1 to 8.")
  int regionCount = TopologyGenerator.REGIONS.size();

  @Option(names = "--shape", description = "clos, rings or mesh.")
  Shape shape = Shape.CLOS;

  @Option(names = "--seed", description = "The same seed gives the same network.")
  long seed = 1;

  @Override
  public Integer call() throws IOException {
    TopologyFile content = TopologyGenerator.generate(switchCount, regionCount, shape, seed);
    TopologyFiles.write(content, output);
    content.summary().forEach(spec.commandLine().getOut()::println);
    return 0;
  }
}
