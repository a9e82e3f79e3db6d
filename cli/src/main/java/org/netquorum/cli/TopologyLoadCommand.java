package org.netquorum.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.netquorum.api.ChangedValue;
import org.netquorum.api.ControllerStatus;
import org.netquorum.api.LoadTopologyResponse;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.topologyfile.TopologyFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "load",
    description = "Add the switches and links of a file to a cluster, or change them.")
@SuppressWarnings("NullAway.Init")
final class TopologyLoadCommand extends ClientCommand<LoadTopologyResponse> {
  private static final int MAX_ATTEMPT_COUNT = 3;

  @Parameters(index = "0", paramLabel = "FILE", description = "Node-link JSON, GraphML or GML.")
  private Path path;

  @Mixin private ImportOptions importOptions;

  @Option(names = "--dry-run", description = "Show the changes or the refusal, and change nothing.")
  private boolean dryRun;

  @Option(names = "--force", description = "Raise delays even if reservations become DOWN.")
  private boolean isForced;

  @Override
  LoadTopologyResponse sendRequest(NetquorumClient client) throws IOException {
    if (!command.commandLine().getParseResult().hasMatchedOption("--default-regions")) {
      importOptions.regions =
          client.getStatus().getControllersList().stream()
              .map(ControllerStatus::getRegion)
              .distinct()
              .toList();
    }
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return loadFile(client);
      } catch (NetquorumException failure) {
        // Another client has added an element after the read, so that element needs no defaults.
        if (failure.getReason() != Reason.ALREADY_EXISTS || attemptCount == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }

  private LoadTopologyResponse loadFile(NetquorumClient client) throws IOException {
    Topology stored = client.getInventory();
    TopologyFile file = importOptions.readTopology(path, stored);
    PrintWriter progress = command.commandLine().getErr();
    file.summary().forEach(line -> progress.println(Table.escapeText(line)));
    return client.loadTopology(
        file.createLoadRequest(stored).toBuilder().setDryRun(dryRun).setForce(isForced).build());
  }

  @Override
  void printResponse(LoadTopologyResponse response, PrintWriter output) {
    if (response.getChangedValueCount() > 0) {
      Table changes = new Table("ELEMENT", "FIELD", "OLD", "NEW");
      for (ChangedValue value : response.getChangedValuesList()) {
        changes.addRow(
            value.getPort() == 0
                ? value.getSwitch()
                : Table.formatPort(value.getSwitch(), value.getPort()),
            value.getField(),
            value.getOldValue(),
            value.getNewValue());
      }
      changes.print(output);
    }
    output.printf(
        "switches added: %d, links added: %d, values changed: %d%s%n",
        response.getAddedSwitchCount(),
        response.getAddedLinkCount(),
        response.getChangedValueCount(),
        response.getChangedValuesCount() < response.getChangedValueCount()
            ? " (the first " + response.getChangedValuesCount() + " are shown)"
            : "");
    printResult(response, dryRun, output);
  }

  /** Prints the affected reservations, and then the size of the inventory. */
  static void printResult(LoadTopologyResponse response, boolean isDryRun, PrintWriter output) {
    int affectedCount =
        response.getMovedCount() + response.getDownCount() + response.getReleasedCount();
    if (affectedCount > 0) {
      Table effects = new Table("RESERVATION", "EFFECT");
      response.getMovedIdsList().forEach(id -> effects.addRow(id, "moved"));
      response.getDownIdsList().forEach(id -> effects.addRow(id, "DOWN"));
      response.getReleasedIdsList().forEach(id -> effects.addRow(id, "released"));
      effects.print(output);
      int listedCount =
          response.getMovedIdsCount() + response.getDownIdsCount() + response.getReleasedIdsCount();
      output.printf(
          "reservations moved: %d, DOWN: %d%s%s%n",
          response.getMovedCount(),
          response.getDownCount(),
          response.getReleasedCount() > 0 ? ", released: " + response.getReleasedCount() : "",
          listedCount < affectedCount ? " (" + listedCount + " are shown)" : "");
    }
    if (isDryRun) {
      output.println("dry run: the inventory is unchanged");
    } else {
      output.printf(
          "the inventory has %d switches and %d links%n",
          response.getSwitchCount(), response.getLinkCount());
    }
  }
}
