package org.netquorum.cli;

import java.io.PrintWriter;
import org.netquorum.api.FailureImpact;
import org.netquorum.api.FailureScenario;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "simulate",
    description =
        "Show which reservations the failure of a link, switch or risk group would move or take DOWN.")
final class SimulateCommand extends ClientCommand<FailureImpact> {
  @Option(names = "--switch", paramLabel = "SWITCH", description = "The switch that fails.")
  private String switchId = "";

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "Only the link on this port of --switch fails.")
  private int port;

  @Option(
      names = "--risk-group",
      paramLabel = "NAME",
      description = "All links of this risk group fail.")
  private String riskGroup = "";

  @Override
  FailureImpact sendRequest(NetquorumClient client) {
    return client.getFailureImpact(
        FailureScenario.newBuilder()
            .setSwitch(switchId)
            .setPort(port)
            .setRiskGroup(riskGroup)
            .build());
  }

  @Override
  void printResponse(FailureImpact impact, PrintWriter output) {
    Table table = new Table("ID", "RESULT");
    impact.getDownIdsList().forEach(id -> table.addRow(id, "DOWN"));
    impact.getMovedIdsList().forEach(id -> table.addRow(id, "MOVED"));
    table.print(output);
    output.printf(
        "%nWould move: %d. Would be DOWN: %d%s.%n",
        impact.getMovedCount(),
        impact.getDownCount(),
        impact.getUncertainCount() == 0
            ? ""
            : ", of which %d may have a path across links of unknown state"
                .formatted(impact.getUncertainCount()));
  }
}
