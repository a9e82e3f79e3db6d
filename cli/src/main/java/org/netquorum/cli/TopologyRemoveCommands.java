package org.netquorum.cli;

import java.io.PrintWriter;
import org.netquorum.api.LoadTopologyResponse;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that remove a link or a switch from the inventory. */
final class TopologyRemoveCommands {
  private TopologyRemoveCommands() {}

  abstract static class Removal extends ClientCommand<LoadTopologyResponse> {
    @Option(names = "--force", description = "Remove it even if reservations become DOWN.")
    boolean isForced;

    @Option(
        names = "--dry-run",
        description = "List the reservations that would move or become DOWN, and change nothing.")
    boolean isDryRun;

    @Override
    void printResponse(LoadTopologyResponse response, PrintWriter output) {
      TopologyLoadCommand.printResult(response, isDryRun, output);
    }
  }

  @Command(name = "remove-link", description = "Remove a link, and reroute its reservations.")
  @SuppressWarnings("NullAway.Init")
  static final class RemoveLink extends Removal {
    @Parameters(index = "0", paramLabel = "SWITCH", description = "The switch at either end.")
    private String switchId;

    @Parameters(index = "1", paramLabel = "PORT", description = "The link's port at that switch.")
    private int port;

    @Override
    LoadTopologyResponse sendRequest(NetquorumClient client) {
      return client.removeLink(
          RemoveLinkRequest.newBuilder()
              .setSwitch(switchId)
              .setPort(port)
              .setForce(isForced)
              .setDryRun(isDryRun)
              .build());
    }
  }

  @Command(
      name = "remove-switch",
      description = "Remove a switch with its links, and reroute the reservations that cross it.")
  @SuppressWarnings("NullAway.Init")
  static final class RemoveSwitch extends Removal {
    @Parameters(index = "0", paramLabel = "SWITCH", description = "The switch's id.")
    private String id;

    @Option(
        names = "--release-reservations",
        description =
            "Release the reservations that start or end at the switch, instead of failing.")
    private boolean releasesReservations;

    @Override
    LoadTopologyResponse sendRequest(NetquorumClient client) {
      return client.removeSwitch(
          RemoveSwitchRequest.newBuilder()
              .setId(id)
              .setReleaseReservations(releasesReservations)
              .setForce(isForced)
              .setDryRun(isDryRun)
              .build());
    }
  }
}
