package org.netquorum.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.netquorum.admission.AdmissionComparison;
import org.netquorum.admission.SequentialAdmission;
import org.netquorum.bench.TraceExporter;
import org.netquorum.bench.WorkloadOptions;
import org.netquorum.history.History;
import org.netquorum.history.NetworkIndex;
import org.netquorum.topologyfile.TopologyFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The subcommands of {@code bench} that need no cluster. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class BenchOfflineCommands {
  private BenchOfflineCommands() {}

  @Command(
      name = "trace",
      description = "Writes a generated workload as a trace.",
      sortOptions = false)
  static final class Trace implements Callable<Integer> {
    @Option(names = "--topology", paramLabel = "FILE", required = true)
    private Path topologyFile;

    @Option(names = "--output", paramLabel = "FILE", required = true)
    private Path outputFile;

    @Option(
        names = "--paths",
        description = "Adds the path that sequential admission gives each write.")
    private boolean includePaths;

    @Mixin private final WorkloadOptions workload = new WorkloadOptions();

    @Override
    public Integer call() throws IOException {
      NetworkIndex network = new NetworkIndex(TopologyFiles.read(topologyFile).topology());
      new TraceExporter(network, workload, new SequentialAdmission(network)::applyWrite)
          .writeTrace(outputFile, includePaths);
      return 0;
    }
  }

  @Command(
      name = "admission",
      description =
          "Compares a history's accepted bandwidth with sequential constrained shortest path.")
  static final class Admission implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "HISTORY")
    private List<Path> files;

    @Override
    public Integer call() throws IOException {
      AdmissionComparison result = AdmissionComparison.compareHistory(History.read(files, 0));
      spec.commandLine()
          .getOut()
          .printf(
              "%,d writes: the cluster accepted %,d Mbit/s, sequential admission %,d Mbit/s: %.2f%%%n",
              result.writeCount(),
              result.clusterMbps(),
              result.sequentialMbps(),
              result.sequentialMbps() == 0
                  ? 100
                  : 100.0 * result.clusterMbps() / result.sequentialMbps());
      return 0;
    }
  }
}
