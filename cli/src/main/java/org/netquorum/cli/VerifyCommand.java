package org.netquorum.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.netquorum.config.JsonFiles;
import org.netquorum.storage.DataDirectoryReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "verify",
    description =
        "Check the data directory of a stopped controller. Exits with 1 unless it is intact.")
@SuppressWarnings("NullAway.Init")
final class VerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Parameters(paramLabel = "DATA_DIRECTORY", description = "The directory that holds the manifest.")
  private Path dataDirectory;

  @Option(names = "--json", description = "Print the report as JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    DataDirectoryReport report = DataDirectoryReport.create(dataDirectory);
    PrintWriter output = command.commandLine().getOut();
    if (json) {
      output.println(JsonFiles.format(report).strip());
    } else {
      new Table("CLUSTER", "CONTROLLER", "CONDITION", "TERM", "SNAPSHOT INDEX", "LAST INDEX")
          .addRow(
              report.clusterId(),
              report.controller(),
              report.condition(),
              report.term(),
              report.snapshotIndex(),
              report.lastIndex())
          .print(output);
      report.problems().forEach(problem -> output.println(Table.escapeText(problem)));
    }
    output.flush();
    return report.problems().isEmpty() ? 0 : 1;
  }
}
