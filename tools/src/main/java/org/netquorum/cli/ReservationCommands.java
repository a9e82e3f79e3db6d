package org.netquorum.cli;

import java.io.IOException;
import java.io.PrintWriter;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.ListReservationsResponse;
import org.netquorum.api.Match;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReleaseResponse;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.server.api.EncodedPage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that create, change, delete and read reservations. */
@SuppressWarnings("NullAway.Init")
final class ReservationCommands {
  private ReservationCommands() {}

  enum WaitState {
    COMMITTED,
    INSTALLED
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
  }

  abstract static class SingleReservationCommand extends ClientCommand<Reservation> {
    @Parameters(index = "0", paramLabel = "ID", description = "The reservation's id.")
    String id;

    @Override
    void printResponse(Reservation reservation, PrintWriter output) {
      addReservation(createReservationTable(), reservation).print(output);
      if (reservation.getPathCount() > 0) {
        Table hops = new Table("SWITCH", "IN_PORT", "OUT_PORT");
        for (Hop hop : reservation.getPathList()) {
          hops.addRow(
              hop.getSwitch(), formatNumber(hop.getInPort()), formatNumber(hop.getOutPort()));
        }
        output.println();
        hops.print(output);
      }
    }
  }

  @Command(name = "reserve", description = "Reserve a path with guaranteed bandwidth and delay.")
  static final class Reserve extends SingleReservationCommand {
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
        description = "Match this destination prefix.")
    private String ipv4Destination = "";

    @Option(
        names = "--egress-port",
        paramLabel = "PORT",
        description = "Deliver on this port of the destination.")
    private int egressPort;

    @Mixin private WaitOption waitOption;

    @Override
    Reservation sendRequest(NetquorumClient client) {
      ReserveRequest.Builder request =
          ReserveRequest.newBuilder()
              .setId(id)
              .setSource(source)
              .setDestination(destination)
              .setBandwidthMbps(bandwidthMbps)
              .setMaxDelayUs(maxDelayMicros)
              .setWaitFor(waitOption.getState());
      Match match =
          Match.newBuilder()
              .setInPort(inPort)
              .setVlan(vlan)
              .setIpv4Source(ipv4Source)
              .setIpv4Destination(ipv4Destination)
              .setEgressPort(egressPort)
              .build();
      if (!match.equals(Match.getDefaultInstance())) {
        request.setMatch(match);
      }
      return client.reserve(request.build());
    }
  }

  @Command(name = "resize", description = "Change the bandwidth of a reservation.")
  static final class Resize extends SingleReservationCommand {
    @Option(
        names = "--bandwidth-mbps",
        required = true,
        paramLabel = "N",
        description = "The new bandwidth.")
    private long bandwidthMbps;

    @Mixin private WaitOption waitOption;

    @Override
    Reservation sendRequest(NetquorumClient client) {
      return client.resize(
          ResizeRequest.newBuilder()
              .setId(id)
              .setBandwidthMbps(bandwidthMbps)
              .setWaitFor(waitOption.getState())
              .build());
    }
  }

  @Command(name = "release", description = "Delete a reservation.")
  static final class Release extends ClientCommand<ReleaseResponse> {
    @Parameters(index = "0", paramLabel = "ID", description = "The reservation's id.")
    private String id;

    @Mixin private WaitOption waitOption;

    @Override
    ReleaseResponse sendRequest(NetquorumClient client) {
      return client.release(
          ReleaseRequest.newBuilder().setId(id).setWaitFor(waitOption.getState()).build());
    }

    @Override
    void printResponse(ReleaseResponse response, PrintWriter output) {
      output.println("released " + Table.escapeText(response.getId()));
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
  @Command(name = "list", description = "List all reservations.")
  static final class ListAll extends ConnectedCommand {
    @Override
    int runCommand(NetquorumClient client, PrintWriter output) throws IOException {
      if (printsJson()) {
        EncodedPage all = new EncodedPage(ListReservationsResponse.RESERVATIONS_FIELD_NUMBER);
        client.forEachReservation(all::addElement);
        printJson(all.buildMessage(ListReservationsResponse.getDefaultInstance(), ""), output);
      } else {
        Table table = createReservationTable();
        client.forEachReservation(reservation -> addReservation(table, reservation));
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
        "BINDING_LABEL");
  }

  private static Table addReservation(Table table, Reservation reservation) {
    return table.addRow(
        reservation.getId(),
        reservation.getState(),
        reservation.getSource(),
        reservation.getDestination(),
        reservation.getBandwidthMbps(),
        reservation.getDelayUs(),
        reservation.getMaxDelayUs(),
        formatNumber(reservation.getBindingLabel()));
  }

  /** Formats an unsigned number of which 0 means none. */
  private static String formatNumber(int number) {
    return number == 0 ? "" : Integer.toUnsignedString(number);
  }
}
