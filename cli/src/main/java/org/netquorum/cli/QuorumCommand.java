package org.netquorum.cli;

import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Quorum;
import org.netquorum.api.Quorums;
import org.netquorum.api.SetQuorumRequest;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "quorum",
    description = "Show the quorum sizes of the state classes; or pin or unpin those of one.")
final class QuorumCommand extends ClientCommand<Quorums> {
  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "CLASS",
      description = "reservation, ownership, topology or load.")
  private @Nullable String stateClass;

  @Option(
      names = "--write-quorum",
      paramLabel = "W",
      description = "Pin the write quorum; needs --read-quorum.")
  private @Nullable Integer writeQuorum;

  @Option(
      names = "--read-quorum",
      paramLabel = "R",
      description = "Pin the read quorum; needs --write-quorum.")
  private @Nullable Integer readQuorum;

  @Option(names = "--adaptive", description = "Return the class to the policy.")
  private boolean adaptive;

  @Override
  Quorums sendRequest(NetquorumClient client) {
    if (!adaptive && writeQuorum == null && readQuorum == null) {
      return selectClass(client.getQuorums());
    }
    if (stateClass == null
        || adaptive == (writeQuorum != null)
        || adaptive == (readQuorum != null)) {
      throw new ParameterException(
          command.commandLine(),
          "a change needs CLASS, and either --adaptive or both --write-quorum and --read-quorum");
    }
    SetQuorumRequest request =
        SetQuorumRequest.newBuilder()
            .setClass_(stateClass)
            .setAdaptive(adaptive)
            .setWriteQuorum(Objects.requireNonNullElse(writeQuorum, 0))
            .setReadQuorum(Objects.requireNonNullElse(readQuorum, 0))
            .build();
    return Quorums.newBuilder().addQuorums(client.setQuorum(request)).build();
  }

  private Quorums selectClass(Quorums all) {
    Predicate<Quorum> selected =
        quorum -> stateClass == null || quorum.getClass_().equals(stateClass);
    List<Quorum> current = all.getQuorumsList().stream().filter(selected).toList();
    if (current.isEmpty()) {
      throw new ParameterException(
          command.commandLine(),
          "CLASS must be one of %s, but is \"%s\""
              .formatted(
                  all.getQuorumsList().stream().map(Quorum::getClass_).toList(), stateClass));
    }
    return Quorums.newBuilder()
        .addAllQuorums(current)
        .addAllHistory(all.getHistoryList().stream().filter(selected).toList())
        .build();
  }

  @Override
  void printResponse(Quorums response, PrintWriter output) {
    printQuorums(response.getQuorumsList(), output);
    if (response.getHistoryCount() > 0) {
      output.println("\nhistory:");
      printQuorums(response.getHistoryList(), output);
    }
  }

  private static void printQuorums(List<Quorum> quorums, PrintWriter output) {
    Table table = new Table("CLASS", "W", "R", "MODE", "SINCE", "REASON");
    for (Quorum quorum : quorums) {
      table.addRow(
          quorum.getClass_(),
          quorum.getWriteQuorum(),
          quorum.getReadQuorum(),
          quorum.getAdaptive() ? "adaptive" : "pinned",
          Instant.ofEpochSecond(quorum.getSinceMs() / 1_000),
          quorum.getReason());
    }
    table.print(output);
  }
}
