package org.netquorum.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.netquorum.api.Topology;
import org.netquorum.config.InvalidFileException;
import org.netquorum.topologyfile.TopologyFile;
import org.netquorum.topologyfile.TopologyFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code topology convert} command. */
@Command(
    name = "convert",
    description = "Converts GraphML, GML or node-link JSON to complete node-link JSON.")
@SuppressWarnings("NullAway.Init")
final class TopologyConvertCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ImportOptions importOptions;

  @Parameters(index = "0", paramLabel = "INPUT", description = "A .graphml, .gml or .json file.")
  Path input;

  @Parameters(index = "1", paramLabel = "OUTPUT", description = "The JSON file to write.")
  Path output;

  @Override
  public Integer call() throws IOException {
    TopologyFile content = importOptions.readTopology(input, Topology.getDefaultInstance());
    if (Files.exists(output) && Files.isSameFile(input, output)) {
      throw new InvalidFileException(output, "is the input file; choose another OUTPUT");
    }
    TopologyFiles.write(content, output);
    content.summary().stream().map(Table::escapeText).forEach(spec.commandLine().getOut()::println);
    return 0;
  }
}
