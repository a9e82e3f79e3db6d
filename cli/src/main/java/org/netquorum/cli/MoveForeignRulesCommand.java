package org.netquorum.cli;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.netquorum.api.MoveForeignRulesRequest;
import org.netquorum.api.MoveForeignRulesResponse;
import org.netquorum.api.Node;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "move-foreign-rules",
    description = "Move the rules of other writers from table 0 to the handoff table.")
final class MoveForeignRulesCommand extends ConnectedCommand {
  private static final int MAX_CONCURRENT_CALL_COUNT = 64;

  @Parameters(arity = "0..*", paramLabel = "SWITCH", description = "The ids of the switches.")
  private List<String> ids = List.of();

  @Option(names = "--all", description = "Move the rules of every switch of the inventory.")
  private boolean selectsAll;

  @Option(names = "--dry-run", description = "Check the rules, and change nothing.")
  private boolean isDryRun;

  @Override
  int runCommand(NetquorumClient client, PrintWriter output) throws IOException {
    if (selectsAll != ids.isEmpty()) {
      throw new ParameterException(command.commandLine(), "give either SWITCH or --all");
    }
    List<String> switchIds =
        selectsAll ? client.getInventory().getNodesList().stream().map(Node::getId).toList() : ids;
    Table table = new Table("SWITCH", isDryRun ? "MOVABLE_RULES" : "MOVED_RULES", "HANDOFF_TABLE");
    int exitCode = 0;
    for (List<String> batch : Lists.partition(switchIds, MAX_CONCURRENT_CALL_COUNT)) {
      List<CompletableFuture<MoveForeignRulesResponse>> calls =
          batch.stream().map(id -> client.moveForeignRulesAsync(createRequest(id))).toList();
      for (int index = 0; index < batch.size(); index++) {
        try {
          MoveForeignRulesResponse response = calls.get(index).join();
          table.addRow(response.getSwitch(), response.getRuleCount(), response.getHandoffTable());
          if (printsJson()) {
            printJson(response, output);
          }
        } catch (CompletionException failure) {
          // One switch's refusal must not keep the rules of the others in table 0.
          Main.printError(
              command.commandLine(),
              "switch " + batch.get(index) + ": " + Main.describeFailure(failure));
          exitCode = 1;
        }
      }
    }
    if (!printsJson()) {
      table.print(output);
    }
    return exitCode;
  }

  private MoveForeignRulesRequest createRequest(String id) {
    return MoveForeignRulesRequest.newBuilder().setId(id).setDryRun(isDryRun).build();
  }
}
