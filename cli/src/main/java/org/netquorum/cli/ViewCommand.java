package org.netquorum.cli;

import com.google.protobuf.Message;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Collectors;
import org.netquorum.api.ViewRequest;
import picocli.CommandLine.Option;

/** The scope options and age label that {@code topology} and {@code load} share. */
abstract class ViewCommand<R extends Message> extends ClientCommand<R> {
  private static final int MAX_LISTED_SWITCHES = 20;

  @Option(names = "--region", paramLabel = "REGION", description = "Only the links of this region.")
  private String region = "";

  @Option(names = "--switch", paramLabel = "SWITCH", description = "Only the links of this switch.")
  private String switchId = "";

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "Only the link on this port of --switch.")
  private int port;

  @Option(
      names = "--session-token",
      paramLabel = "TOKEN",
      description = "The session_token of an earlier reply; this one is at least as new.")
  private String sessionToken = "";

  @Option(names = "--partial", description = "List stale switches instead of failing.")
  private boolean partial;

  ViewRequest createRequest() {
    return ViewRequest.newBuilder()
        .setRegion(region)
        .setSwitch(switchId)
        .setPort(port)
        .setSessionToken(sessionToken)
        .setPartial(partial)
        .build();
  }

  static void printAge(
      double ageMillis, double inventoryAgeMillis, List<String> staleSwitches, PrintWriter output) {
    output.println("\nage: " + Table.formatCell(ageMillis) + " ms");
    output.println("inventory age: " + Table.formatCell(inventoryAgeMillis) + " ms");
    if (!staleSwitches.isEmpty()) {
      output.printf(
          "stale switches (%d): %s%s%n",
          staleSwitches.size(),
          staleSwitches.stream()
              .limit(MAX_LISTED_SWITCHES)
              .map(Table::escapeText)
              .collect(Collectors.joining(", ")),
          staleSwitches.size() > MAX_LISTED_SWITCHES ? ", ..." : "");
    }
  }
}
