package org.netquorum.cli;

import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.AccessPortBooking;
import org.netquorum.api.LinkBooking;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ListLinksResponse;
import org.netquorum.api.TableBooking;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
    name = "links",
    description = "Show the capacity and booked bandwidth of links, per direction.")
final class LinksCommand extends ClientCommand<ListLinksResponse> {
  @Option(
      names = "--switch",
      paramLabel = "SWITCH",
      description = "Only the links of this switch, with its access ports, rules and meters.")
  private String switchId = "";

  @Option(names = "--port", paramLabel = "PORT", description = "Only this port of --switch.")
  private int port;

  @Option(
      names = "--fullest",
      paramLabel = "N",
      description = "Only the N directions with the highest booked share.")
  private @Nullable Integer fullestCount;

  @Option(names = "--down", description = "Only the links that are down.")
  private boolean requiresDown;

  @Override
  ListLinksResponse sendRequest(NetquorumClient client) {
    ListLinksRequest.Builder request =
        ListLinksRequest.newBuilder().setSwitch(switchId).setPort(port).setDown(requiresDown);
    if (fullestCount != null) {
      if (fullestCount < 1) {
        throw new ParameterException(
            command.commandLine(), "--fullest must be at least 1, but is " + fullestCount);
      }
      return client.listLinks(request.setFullest(true).setPageSize(fullestCount).build());
    }
    ListLinksResponse.Builder all =
        client.listLinks(request.setPageSize(50_000).build()).toBuilder();
    if (!all.getNextPageToken().isEmpty()) {
      client.forEachLink(request.setPageToken(all.getNextPageToken()).build(), all::addLinks);
    }
    return all.clearNextPageToken().build();
  }

  @Override
  void printResponse(ListLinksResponse response, PrintWriter output) {
    if (port == 0 || response.getAccessPortsCount() == 0) {
      printLinks(response, output);
    }
    if (response.getAccessPortsCount() > 0) {
      output.print(port == 0 ? System.lineSeparator() : "");
      printAccessPorts(response, output);
    }
    if (response.getTablesCount() > 0) {
      output.println();
      printTables(response, output);
    }
  }

  private static void printAccessPorts(ListLinksResponse response, PrintWriter output) {
    Table table =
        new Table("ACCESS_PORT", "DIRECTION", "CAPACITY_MBPS", "RESERVED_MBPS", "RETIRING_MBPS");
    for (AccessPortBooking booking : response.getAccessPortsList()) {
      table.addRow(
          Table.formatPort(booking.getSwitch(), booking.getPort()),
          booking.getInbound() ? "in" : "out",
          booking.getCapacityMbps(),
          booking.getReservedMbps(),
          booking.getRetiringMbps());
    }
    table.print(output);
  }

  private static void printTables(ListLinksResponse response, PrintWriter output) {
    Table table = new Table("LIMIT", "DECLARED", "LEARNED", "BOOKED", "RETIRING", "HEADROOM");
    for (TableBooking booking : response.getTablesList()) {
      table.addRow(
          booking.getLimitName(),
          booking.hasDeclaredLimit() ? booking.getDeclaredLimit() : "-",
          booking.hasLearnedLimit() ? booking.getLearnedLimit() : "-",
          booking.getBookedCount(),
          booking.getRetiringCount(),
          booking.getHeadroomCount());
    }
    table.print(output);
  }

  private static void printLinks(ListLinksResponse response, PrintWriter output) {
    Table table =
        new Table(
            "SOURCE",
            "TARGET",
            "CAPACITY_MBPS",
            "RESERVED_MBPS",
            "RETIRING_MBPS",
            "DELAY_US",
            "DOWN");
    for (LinkBooking link : response.getLinksList()) {
      table.addRow(
          Table.formatPort(link.getSource(), link.getSourcePort()),
          Table.formatPort(link.getTarget(), link.getTargetPort()),
          link.getCapacityMbps(),
          link.getReservedMbps(),
          link.getRetiringMbps(),
          link.getDelayUs(),
          link.getDown());
    }
    table.print(output);
  }
}
