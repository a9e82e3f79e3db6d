package org.netquorum.cli;

import java.io.PrintWriter;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Event;
import org.netquorum.api.EventPage;
import org.netquorum.api.GetHistoryRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.ListEventsRequest;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** The commands that show who or what changed something, when and why. */
final class EventCommands {
  private EventCommands() {}

  /** Prints the newest events, oldest first. */
  abstract static class ListingCommand extends ClientCommand<EventPage> {
    private static final int MAX_PAGE_SIZE = 10_000;

    @Option(
        names = "--limit",
        paramLabel = "N",
        description = "Show only the newest N events. Default: 1000.")
    private int limit = 1000;

    /** Returns a page, newest first. */
    abstract EventPage readPage(NetquorumClient client, int pageSize, String pageToken);

    @Override
    final EventPage sendRequest(NetquorumClient client) {
      if (limit < 1) {
        throw new ParameterException(command.commandLine(), "--limit " + limit + " is below 1");
      }
      EventPage.Builder all = EventPage.newBuilder();
      do {
        int pageSize = Math.min(MAX_PAGE_SIZE, limit - all.getEventsCount());
        EventPage page = readPage(client, pageSize, all.getNextPageToken());
        all.mergeFrom(page).setNextPageToken(page.getNextPageToken());
      } while (!all.getNextPageToken().isEmpty() && all.getEventsCount() < limit);
      List<Event> events = List.copyOf(all.getEventsList());
      return all.clearEvents().addAllEvents(events.reversed()).build();
    }

    @Override
    final void printResponse(EventPage response, PrintWriter output) {
      Table table = new Table("TIME", "KIND", "SUBJECT", "ACTOR", "CAUSE", "DETAILS");
      for (Event event : response.getEventsList()) {
        boolean namesLink = event.hasLink() && !event.getReservationId().isEmpty();
        table.addRow(
            event.getTime(),
            event.getKind(),
            formatSubject(event),
            event.getActor(),
            event.getCause() + (namesLink ? " " + formatLink(event.getLink()) : ""),
            formatDetails(event));
      }
      table.print(output);
      PrintWriter errors = command.commandLine().getErr();
      if (!response.getNextPageToken().isEmpty()) {
        errors.printf("Older events exist; raise --limit %d.%n", limit);
      } else if (!response.getDiscardedUntil().isEmpty()) {
        errors.printf("Events up to %s may have been discarded.%n", response.getDiscardedUntil());
      }
      errors.flush();
    }
  }

  @SuppressWarnings("NullAway.Init")
  @Command(
      name = "history",
      description = "Show who or what changed a reservation, also after its release.")
  static final class History extends ListingCommand {
    @Parameters(index = "0", paramLabel = "ID", description = "The reservation's id.")
    private String id;

    @Override
    EventPage readPage(NetquorumClient client, int pageSize, String pageToken) {
      return client.getHistory(
          GetHistoryRequest.newBuilder()
              .setId(id)
              .setNewestFirst(true)
              .setPageSize(pageSize)
              .setPageToken(pageToken)
              .build());
    }
  }

  @Command(
      name = "events",
      description = "Show the changes of reservations, links, switches, drains and tokens.")
  static final class ListAll extends ListingCommand {
    @Option(
        names = "--switch",
        paramLabel = "SWITCH",
        description = "Only those of this switch, its links, and the paths across it.")
    private String switchId = "";

    @Option(
        names = "--port",
        paramLabel = "PORT",
        description = "Only those of the link on this port of --switch, and the paths across it.")
    private int port;

    @Option(names = "--kind", paramLabel = "KIND", description = "Such as moved or link_failed.")
    private Event.@Nullable Kind kind;

    @Option(names = "--cause", paramLabel = "CAUSE", description = "Such as link_down or drain.")
    private Event.@Nullable Cause cause;

    @Option(
        names = "--since",
        paramLabel = "TIME",
        description = "Only those from this time on, such as 2027-01-09T21:30:00Z.")
    private String since = "";

    @Option(names = "--until", paramLabel = "TIME", description = "Only those before this time.")
    private String until = "";

    @Option(names = "--tenant", paramLabel = "NAME", description = "Only this tenant's.")
    private String tenant = "";

    @Option(
        names = "--omit-reservations",
        description = "Only those of links, switches, drains and tokens.")
    private boolean omitsReservations;

    @Override
    EventPage readPage(NetquorumClient client, int pageSize, String pageToken) {
      if (kind == Event.Kind.UNRECOGNIZED || cause == Event.Cause.UNRECOGNIZED) {
        throw new ParameterException(command.commandLine(), "UNRECOGNIZED is no kind or cause");
      }
      return client.listEvents(
          ListEventsRequest.newBuilder()
              .setNewestFirst(true)
              .setPageSize(pageSize)
              .setPageToken(pageToken)
              .setSwitch(switchId)
              .setPort(port)
              .setKindValue(kind == null ? 0 : kind.getNumber())
              .setCauseValue(cause == null ? 0 : cause.getNumber())
              .setSince(since)
              .setUntil(until)
              .setTenant(tenant)
              .setOmitReservations(omitsReservations)
              .build());
    }
  }

  private static String formatSubject(Event event) {
    if (!event.getReservationId().isEmpty() || !event.getToken().isEmpty()) {
      return event.getReservationId() + event.getToken();
    }
    if (!event.getTenant().isEmpty()) {
      return event.getTenant();
    }
    if (event.hasLink()) {
      return formatLink(event.getLink());
    }
    return event.getPort() == 0
        ? event.getSwitch()
        : Table.formatPort(event.getSwitch(), event.getPort());
  }

  private static String formatLink(Event.Link link) {
    return Table.formatPort(link.getSource(), link.getSourcePort())
        + "-"
        + Table.formatPort(link.getTarget(), link.getTargetPort());
  }

  private static String formatDetails(Event event) {
    StringJoiner text = new StringJoiner("; ");
    switch (event.getKind()) {
      case RESERVED -> text.add(event.getBandwidthMbps() + " Mbit/s");
      case LINK_FAILED ->
          text.add(event.getMovedCount() + " moved, " + event.getDownCount() + " down");
      case DOWN -> text.add(event.getDownReason().name());
      default -> {}
    }
    for (Event.Change change : event.getChangesList()) {
      text.add(formatChange(change.getField(), change.getOldValue(), change.getNewValue()));
    }
    if (!event.getOldPathList().equals(event.getNewPathList())) {
      text.add(
          formatChange(
              "path", formatPath(event.getOldPathList()), formatPath(event.getNewPathList())));
    }
    if (!event.getOldStandbyPathList().equals(event.getNewStandbyPathList())) {
      text.add(
          formatChange(
              "standby_path",
              formatPath(event.getOldStandbyPathList()),
              formatPath(event.getNewStandbyPathList())));
    }
    return text.toString();
  }

  private static String formatChange(String field, String oldValue, String newValue) {
    return oldValue.isEmpty()
        ? field + " " + newValue
        : field + " " + oldValue + " -> " + (newValue.isEmpty() ? "none" : newValue);
  }

  private static String formatPath(List<Hop> path) {
    return path.stream().map(Hop::getSwitch).collect(Collectors.joining(","));
  }
}
