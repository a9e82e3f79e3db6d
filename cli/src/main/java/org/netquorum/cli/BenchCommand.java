package org.netquorum.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.netquorum.bench.BenchOptions;
import org.netquorum.bench.BenchRun;
import org.netquorum.bench.ReportSummary;
import org.netquorum.bench.WorkloadOptions;
import org.netquorum.config.OutputFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code netquorum bench}. */
@Command(
    name = "bench",
    description = "Replays a trace, or generates a seeded workload, and measures the cluster.",
    subcommands = {BenchOfflineCommands.Trace.class, BenchOfflineCommands.Admission.class},
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  // Not marked as required, because the subcommands do not need them.
  @Option(names = "--directory", paramLabel = "D", description = "Contains cluster.json. Required.")
  private @Nullable Path directory;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Receives the JSON report. Required.")
  private @Nullable Path reportFile;

  @Mixin private final BenchOptions options = new BenchOptions();
  @Mixin private final WorkloadOptions workload = new WorkloadOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (directory == null || reportFile == null) {
      throw new ParameterException(spec.commandLine(), "--directory and --report are required");
    }
    if (Files.isDirectory(reportFile)
        || !Files.isDirectory(reportFile.toAbsolutePath().resolveSibling("."))) {
      throw new IOException("--report " + reportFile + " must be a file in an existing directory");
    }
    PrintWriter errors = spec.commandLine().getErr();
    ObjectMapper mapper = new ObjectMapper();
    JsonNode report =
        mapper.valueToTree(BenchRun.execute(directory, options, workload, errors::println));
    OutputFiles.write(
        reportFile, output -> mapper.writerWithDefaultPrettyPrinter().writeValue(output, report));
    spec.commandLine().getOut().println(ReportSummary.formatReport(report).stripTrailing());
    if (report.has("error")) {
      throw new IOException(report.get("error").asText());
    }
    return 0;
  }
}
