package org.netquorum.cli;

import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.netquorum.checker.Finding;
import org.netquorum.checker.HistoryChecker;
import org.netquorum.history.History;
import org.netquorum.history.HistoryFile;
import org.netquorum.history.Partitions;
import org.netquorum.history.wire.Entry;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code netquorum check}. */
@Command(
    name = "check",
    description = "Checks a history that bench recorded against the promises P1 to P6.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class CheckCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      arity = "1..*",
      paramLabel = "HISTORY",
      description = "The histories of bench processes that ran together.")
  private List<Path> files;

  @Option(
      names = "--clock-error-ms",
      paramLabel = "N",
      description =
          "The largest clock error of the hosts of bench and the emulators, if there are several.")
  private double clockErrorMillis;

  @Option(
      names = "--partition",
      paramLabel = "FROM_MS-UNTIL_MS=ID,...",
      description =
          "Controllers that were cut off from the others between these Unix times, by a fault from outside bench. Repeatable.")
  private List<String> partitions = new ArrayList<>();

  @Option(names = "--print", description = "Prints each entry as one line instead of checking.")
  private boolean print;

  @Override
  public Integer call() throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    if (print) {
      TextFormat.Printer printer = TextFormat.printer().emittingSingleLine(true);
      for (Path file : files) {
        HistoryFile.read(file, entry -> output.println(printer.printToString(entry)));
      }
      return 0;
    }
    List<Entry> faults =
        partitions.stream().map(Partitions::parsePartition).flatMap(List::stream).toList();
    List<Finding> findings =
        HistoryChecker.checkHistory(
            History.read(files, Math.round(clockErrorMillis * 1000), faults));
    findings.forEach(output::println);
    long violationCount = findings.stream().mapToLong(Finding::getViolationCount).sum();
    output.println(violationCount == 0 ? "No violation." : violationCount + " violations.");
    return violationCount == 0 ? 0 : 1;
  }
}
