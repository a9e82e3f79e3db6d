package org.netquorum.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.netquorum.api.Drain;
import org.netquorum.api.DrainElementRequest;
import org.netquorum.api.ListDrainsResponse;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that drain links and switches for maintenance. */
final class DrainCommands {
  private DrainCommands() {}

  /** Returns the error for a failed poll, whose own reason would say that nothing was drained. */
  static NetquorumException createWaitFailure(NetquorumException failure, String undoCommand) {
    return new NetquorumException(
        Reason.OUTCOME_UNKNOWN,
        "the drain has started, but waiting for its end failed with %s: %s; repeat the command, or end the drain with \"%s\""
            .formatted(failure.getReason(), failure.getMessage(), undoCommand));
  }

  private static String formatElement(Drain drain) {
    return drain.getPort() == 0
        ? drain.getSwitch()
        : Table.formatPort(drain.getSwitch(), drain.getPort());
  }

  private static void printDrains(ListDrainsResponse response, PrintWriter output) {
    Table table = new Table("DRAIN", "TARGET", "REMAINING", "STATE");
    for (Drain drain : response.getDrainsList()) {
      String unfinished = drain.getBlocked() ? "BLOCKED" : "MOVING";
      table.addRow(
          formatElement(drain),
          drain.getTarget().isEmpty()
              ? "-"
              : Table.formatPort(drain.getTarget(), drain.getTargetPort()),
          drain.getRemainingCount(),
          drain.getRemainingCount() == 0 ? "EMPTY" : unfinished);
    }
    table.print(output);
  }

  @SuppressWarnings("NullAway.Init")
  abstract static class ElementCommand extends ClientCommand<ListDrainsResponse> {
    @Parameters(index = "0", paramLabel = "SWITCH", description = "The switch's id.")
    String switchId;

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "PORT",
        description = "The port of a link at that switch. Without it, the whole switch.")
    int port;

    DrainElementRequest createRequest() {
      return DrainElementRequest.newBuilder().setSwitch(switchId).setPort(port).build();
    }
  }

  @Command(
      name = "drain",
      description =
          "Move all paths off a link or switch, and wait. Exits with 1 if any reservation remains.")
  static final class Start extends ElementCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** A move of another path can free a detour, so one blocked reply is not final. */
    private static final int BLOCKED_POLL_COUNT = 6;

    private static final int STALLED_POLL_COUNT = 120;

    @Option(names = "--no-wait", description = "Return as soon as the drain is stored.")
    private boolean skipsWait;

    @Override
    ListDrainsResponse sendRequest(NetquorumClient client) {
      ListDrainsResponse response = client.startDrain(createRequest());
      int previousCount = -1;
      int unchangedCount = 0;
      while (!skipsWait) {
        Drain drain = findDrain(response);
        unchangedCount = drain.getRemainingCount() == previousCount ? unchangedCount + 1 : 0;
        previousCount = drain.getRemainingCount();
        if (previousCount == 0
            || unchangedCount >= (drain.getBlocked() ? BLOCKED_POLL_COUNT : STALLED_POLL_COUNT)) {
          break;
        }
        if (unchangedCount == 0) {
          command
              .commandLine()
              .getErr()
              .printf("Reservations remaining: %d%n", previousCount)
              .flush();
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        try {
          response = client.listDrains();
        } catch (NetquorumException failure) {
          throw createWaitFailure(failure, "netquorum topology undrain");
        }
      }
      return ListDrainsResponse.newBuilder().addDrains(findDrain(response)).build();
    }

    private Drain findDrain(ListDrainsResponse response) {
      return response.getDrainsList().stream()
          .filter(drain ->
              (drain.getSwitch().equals(switchId) && drain.getPort() == port)
                  || (drain.getTarget().equals(switchId) && drain.getTargetPort() == port))
          .findFirst()
          .orElseThrow(() -> new IllegalStateException("another caller has ended the drain"));
    }

    @Override
    void printResponse(ListDrainsResponse response, PrintWriter output) {
      printDrains(response, output);
      if (getExitCode(response) != 0) {
        Drain drain = response.getDrains(0);
        List<String> ids = drain.getRemainingIdsList();
        output.printf(
            "Reservations that %s, and keep forwarding: %d%s%n",
            drain.getBlocked() ? "cannot move" : "have not moved for a minute",
            drain.getRemainingCount(),
            ids.size() < drain.getRemainingCount() ? " (" + ids.size() + " listed)" : "");
        Table table = new Table("ID");
        ids.forEach(table::addRow);
        table.print(output);
      }
    }

    @Override
    int getExitCode(ListDrainsResponse response) {
      return skipsWait || response.getDrains(0).getRemainingCount() == 0 ? 0 : 1;
    }
  }

  @Command(name = "undrain", description = "End the drain of a link or switch.")
  static final class End extends ElementCommand {
    @Override
    ListDrainsResponse sendRequest(NetquorumClient client) {
      return client.endDrain(createRequest());
    }

    @Override
    void printResponse(ListDrainsResponse response, PrintWriter output) {
      output.printf(
          "The drain has ended, and paths return within two minutes. Other drains: %d%n",
          response.getDrainsCount());
    }
  }

  @Command(name = "drains", description = "List the drained links and switches.")
  static final class ListAll extends ClientCommand<ListDrainsResponse> {
    @Override
    ListDrainsResponse sendRequest(NetquorumClient client) {
      return client.listDrains();
    }

    @Override
    void printResponse(ListDrainsResponse response, PrintWriter output) {
      printDrains(response, output);
    }
  }
}
