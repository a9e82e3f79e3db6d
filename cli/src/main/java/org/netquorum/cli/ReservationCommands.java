package org.netquorum.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.ListReservationsResponse;
import org.netquorum.api.Match;
import org.netquorum.api.Payload;
import org.netquorum.api.Protection;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReleaseResponse;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationFault;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.server.api.EncodedPage;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** The commands that create, change, delete and read reservations. */
@SuppressWarnings("NullAway.Init")
final class ReservationCommands {
  private ReservationCommands() {}

  enum WaitState {
    COMMITTED,
    INSTALLED
  }

  enum PayloadType {
    IPV4,
    ETHERNET
  }

  enum ProtectionType {
    NONE,
    STANDBY
  }

  enum ListedState {
    COMMITTED,
    INSTALLED,
    DOWN
  }

  static final class UnsignedLongConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      try {
        return Long.parseUnsignedLong(text);
      } catch (NumberFormatException _) {
        throw new TypeConversionException("'" + text + "' is not an unsigned 64-bit integer");
      }
    }
  }

  static final class WaitOption {
    @Option(
        names = "--wait-for",
        paramLabel = "STATE",
        description = "committed, or installed (the default).")
    private WaitState state = WaitState.INSTALLED;

    ReservationState getState() {
      return ReservationState.valueOf(state.name());
    }

    /** Prints {@code message} and returns 1, unless the command waited only for the commit. */
    int reportUnconfirmed(CommandSpec command, String message) {
      if (state == WaitState.COMMITTED) {
        return 0;
      }
      Main.printError(command.commandLine(), message);
      return 1;
    }
  }

  static final class RevisionOption {
    @Option(
        names = "--expected-revision",
        paramLabel = "N",
        description = "Fail unless the reservation has this revision.")
    long expectedRevision;
  }

  abstract static class SingleReservationCommand extends ClientCommand<Reservation> {
    @Parameters(index = "0", paramLabel = "ID", description = "The reservation's id.")
    String id;

    @Override
    void printResponse(Reservation reservation, PrintWriter output) {
      addReservation(createReservationTable(), reservation).print(output);
      printHops("SWITCH", reservation.getPathList(), output);
      printHops("STANDBY_SWITCH", reservation.getStandbyPathList(), output);
    }

    private static void printHops(String header, List<Hop> path, PrintWriter output) {
      if (!path.isEmpty()) {
        Table hops = new Table(header, "IN_PORT", "OUT_PORT");
        for (Hop hop : path) {
          hops.addRow(
              hop.getSwitch(), formatNumber(hop.getInPort()), formatNumber(hop.getOutPort()));
        }
        output.println();
        hops.print(output);
      }
    }
  }

  /** A command that changes a reservation and by default waits until it is installed. */
  abstract static class InstallingCommand extends SingleReservationCommand {
    @Mixin WaitOption waitOption;

    @Override
    int getExitCode(Reservation reservation) {
      return reservation.getState() == ReservationState.INSTALLED
          ? 0
          : waitOption.reportUnconfirmed(
              command,
              "the %s of \"%s\" took effect, but its state is %s, not INSTALLED%s"
                  .formatted(
                      command.name(),
                      id,
                      reservation.getState(),
                      reservation.getFaultsCount() == 0 ? "" : ": " + formatFaults(reservation)));
    }
  }

  @Command(name = "reserve", description = "Reserve a path with guaranteed bandwidth and delay.")
  static final class Reserve extends InstallingCommand {
    @Option(
        names = "--source",
        required = true,
        paramLabel = "SWITCH",
        description = "The first switch.")
    private String source;

    @Option(
        names = "--destination",
        required = true,
        paramLabel = "SWITCH",
        description = "The last switch.")
    private String destination;

    @Option(
        names = "--bandwidth-mbps",
        required = true,
        paramLabel = "N",
        description = "The bandwidth to book on each link.")
    private long bandwidthMbps;

    @Option(
        names = "--max-delay-us",
        required = true,
        paramLabel = "N",
        description = "The inclusive bound on the path's delay.")
    private long maxDelayMicros;

    @Option(
        names = "--in-port",
        paramLabel = "PORT",
        description = "Match this port of the source.")
    private int inPort;

    @Option(names = "--vlan", paramLabel = "N", description = "Match this VLAN.")
    private int vlan;

    @Option(
        names = "--ipv4-source",
        paramLabel = "PREFIX",
        description = "Match this source prefix.")
    private String ipv4Source = "";

    @Option(
        names = "--ipv4-destination",
        paramLabel = "PREFIX",
        description = "Match this destination prefix; 0.0.0.0/0 matches all IPv4 traffic.")
    private String ipv4Destination = "";

    @Option(
        names = "--egress-port",
        paramLabel = "PORT",
        description = "Deliver the matched traffic on this port of the destination.")
    private int egressPort;

    @Option(
        names = "--egress-vlan",
        paramLabel = "N",
        description =
            "The VLAN of an Ethernet service at --egress-port, or 0 for the whole port. Default: --vlan.")
    private @Nullable Integer egressVlan;

    @Option(
        names = "--bidirectional",
        description =
            "Reserve both directions. With --in-port and --egress-port, this is an Ethernet service.")
    private boolean isBidirectional;

    @Option(names = "--payload", paramLabel = "TYPE", description = "ipv4 or ethernet.")
    private @Nullable PayloadType payload;

    @Mixin private ExclusionOptions exclusions;

    @Option(
        names = "--allow-overlap",
        description = "Accept a match that shares packets with another reservation's.")
    private boolean allowsOverlap;

    @Option(
        names = "--request-id",
        paramLabel = "N",
        converter = UnsignedLongConverter.class,
        description = "The number by which a release can cancel this request; random by default.")
    private long requestId;

    @Option(names = "--dry-run", description = "Show the path or the refusal, and book nothing.")
    private boolean isDryRun;

    @Override
    void printResponse(Reservation reservation, PrintWriter output) {
      super.printResponse(reservation, output);
      if (isDryRun) {
        output.println("dry run: nothing was booked");
      }
    }

    @Override
    int getExitCode(Reservation reservation) {
      return isDryRun ? 0 : super.getExitCode(reservation);
    }

    @Option(
        names = "--description",
        paramLabel = "TEXT",
        description = "Store this text with the reservation.")
    private String description = "";

    @Option(
        names = "--priority",
        paramLabel = "N",
        description = "From 0, the highest, to 7. It may preempt lower ones. Default: 4.")
    private @Nullable Integer priority;

    @Option(
        names = "--protection",
        paramLabel = "TYPE",
        description =
            "none (the default), or standby, which also books and installs a disjoint path.")
    private @Nullable ProtectionType protection;

    @Override
    Reservation sendRequest(NetquorumClient client) {
      ReserveRequest.Builder request =
          ReserveRequest.newBuilder()
              .setId(id)
              .setSource(source)
              .setDestination(destination)
              .setBandwidthMbps(bandwidthMbps)
              .setMaxDelayUs(maxDelayMicros)
              .setRequestId(requestId)
              .setDryRun(isDryRun)
              .setAllowOverlap(allowsOverlap)
              .setBidirectional(isBidirectional)
              .setDescription(description)
              .setWaitFor(waitOption.getState());
      Match match =
          Match.newBuilder()
              .setInPort(inPort)
              .setVlan(vlan)
              .setIpv4Source(ipv4Source)
              .setIpv4Destination(ipv4Destination)
              .setEgressPort(egressPort)
              .build();
      if (egressVlan != null) {
        match = match.toBuilder().setEgressVlan(egressVlan).build();
      }
      if (priority != null) {
        request.setPriority(priority);
      }
      if (protection != null) {
        request.setProtection(Protection.valueOf(protection.name()));
      }
      if (payload != null) {
        request.setPayload(Payload.valueOf(payload.name()));
      }
      exclusions.getExclusions().ifPresent(request::setExclude);
      if (!match.equals(Match.getDefaultInstance())) {
        request.setMatch(match);
      }
      return client.reserve(request.build());
    }
  }

  @Command(name = "release", description = "Delete a reservation.")
  static final class Release extends ClientCommand<ReleaseResponse> {
    @Parameters(index = "0", paramLabel = "ID", description = "The reservation's id.")
    private String id;

    @Option(
        names = "--cancel-request-id",
        paramLabel = "N",
        converter = UnsignedLongConverter.class,
        description = "Cancel the reserve with this request id, in case it arrives later.")
    private long cancelRequestId;

    @Mixin private RevisionOption revisionOption;
    @Mixin private WaitOption waitOption;

    @Override
    ReleaseResponse sendRequest(NetquorumClient client) {
      return client.release(
          ReleaseRequest.newBuilder()
              .setId(id)
              .setExpectedRevision(revisionOption.expectedRevision)
              .setCancelRequestId(cancelRequestId)
              .setWaitFor(waitOption.getState())
              .build());
    }

    @Override
    void printResponse(ReleaseResponse response, PrintWriter output) {
      output.println("released " + Table.escapeText(response.getId()));
    }

    @Override
    int getExitCode(ReleaseResponse response) {
      return response.getConfirmed()
          ? 0
          : waitOption.reportUnconfirmed(
              command,
              "the release of \"%s\" took effect, but its source switch has not confirmed that the traffic has stopped"
                  .formatted(id));
    }
  }

  @Command(name = "get", description = "Show a reservation and its path.")
  static final class Get extends SingleReservationCommand {
    @Override
    Reservation sendRequest(NetquorumClient client) {
      return client.getReservation(GetReservationRequest.newBuilder().setId(id).build());
    }
  }

  /** Converts reservations as they arrive, since keeping their objects slows the collector. */
  @Command(name = "list", description = "List all reservations, or those that pass filters.")
  static final class ListAll extends ConnectedCommand {
    @Option(names = "--state", paramLabel = "STATE", description = "committed, installed or down.")
    private @Nullable ListedState state;

    @Option(
        names = "--switch",
        paramLabel = "SWITCH",
        description = "Only those that start or end at this switch, or cross it.")
    private String switchId = "";

    @Option(
        names = "--port",
        paramLabel = "PORT",
        description = "Only those on this link or access port of --switch.")
    private int port;

    @Option(names = "--tenant", paramLabel = "NAME", description = "Only those of this tenant.")
    private String tenant = "";

    @Option(
        names = "--unprotected",
        description = "Only those that lack the standby path that they ask for.")
    private boolean isUnprotected;

    @Override
    int runCommand(NetquorumClient client, PrintWriter output) throws IOException {
      ListReservationsRequest request =
          ListReservationsRequest.newBuilder()
              .setState(
                  state == null
                      ? ReservationState.RESERVATION_STATE_UNSPECIFIED
                      : ReservationState.valueOf(state.name()))
              .setSwitch(switchId)
              .setPort(port)
              .setTenant(tenant)
              .setUnprotected(isUnprotected)
              .build();
      if (printsJson()) {
        EncodedPage all = new EncodedPage(ListReservationsResponse.RESERVATIONS_FIELD_NUMBER);
        client.forEachReservation(request, all::addElement);
        printJson(all.buildMessage(ListReservationsResponse.getDefaultInstance(), ""), output);
      } else {
        Table table = createReservationTable();
        client.forEachReservation(request, reservation -> addReservation(table, reservation));
        table.print(output);
      }
      return 0;
    }
  }

  private static Table createReservationTable() {
    return new Table(
        "ID",
        "STATE",
        "SOURCE",
        "DESTINATION",
        "BANDWIDTH_MBPS",
        "DELAY_US",
        "MAX_DELAY_US",
        "BINDING_LABEL",
        "REVISION",
        "FAULTS",
        "DOWN_REASON",
        "CHANGED_AT",
        "SERVICE",
        "PRIORITY",
        "PROTECTION",
        "DESCRIPTION");
  }

  private static Table addReservation(Table table, Reservation reservation) {
    return table.addRow(
        reservation.getId(),
        reservation.getStateValue() == 0 ? "" : reservation.getState(),
        reservation.getSource(),
        reservation.getDestination(),
        reservation.getBandwidthMbps(),
        reservation.getDelayUs(),
        reservation.getMaxDelayUs(),
        formatNumber(reservation.getBindingLabel()),
        reservation.getRevision(),
        formatFaults(reservation),
        reservation.getDownReasonValue() == 0 ? "" : reservation.getDownReason(),
        reservation.getChangedAt(),
        formatService(reservation),
        reservation.hasPriority() ? reservation.getPriority() : "",
        formatProtection(reservation),
        reservation.getDescription());
  }

  private static String formatProtection(Reservation reservation) {
    if (reservation.getProtection() != Protection.STANDBY) {
      return "";
    }
    return reservation.getStandbyPathCount() == 0 ? "UNPROTECTED" : "STANDBY";
  }

  private static String formatService(Reservation reservation) {
    Match match = reservation.getMatch();
    String text =
        (reservation.getBidirectional() ? "two-way " : "")
            + (reservation.getPayload() == Payload.ETHERNET ? "Ethernet" : "IPv4");
    if (reservation.getPayload() == Payload.ETHERNET
        && match.getVlan() + match.getEgressVlan() > 0) {
      return "%s, VLAN %d to %d".formatted(text, match.getVlan(), match.getEgressVlan());
    }
    return reservation.getReverseBindingLabel() == 0
        ? text
        : text + ", reverse label " + reservation.getReverseBindingLabel();
  }

  private static String formatFaults(Reservation reservation) {
    StringJoiner text = new StringJoiner(", ");
    for (ReservationFault fault : reservation.getFaultsList()) {
      String port = fault.getPort() == 0 ? "" : " port " + formatNumber(fault.getPort());
      text.add(fault.getReason() + " at " + fault.getSwitch() + port);
    }
    return text.toString();
  }

  /** Formats an unsigned number of which 0 means none. */
  private static String formatNumber(int number) {
    return number == 0 ? "" : Integer.toUnsignedString(number);
  }
}
