package org.netquorum.cli;

import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.ListReservationsResponse;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReleaseResponse;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.client.NetquorumClient;
import org.netquorum.server.api.EncodedPage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that delete and read reservations, and what all reservation commands share. */
@SuppressWarnings("NullAway.Init")
final class ReservationCommands {
  private ReservationCommands() {}

  enum WaitState {
    COMMITTED,
    INSTALLED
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
      ReservationTables.addReservation(ReservationTables.createReservationTable(), reservation)
          .print(output);
      ReservationTables.printHops("SWITCH", reservation.getPathList(), output);
      ReservationTables.printHops("STANDBY_SWITCH", reservation.getStandbyPathList(), output);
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
                      reservation.getFaultsCount() == 0
                          ? ""
                          : ": " + ReservationTables.formatFaults(reservation)));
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
        Table table = ReservationTables.createReservationTable();
        client.forEachReservation(
            request, reservation -> ReservationTables.addReservation(table, reservation));
        table.print(output);
      }
      return 0;
    }
  }
}
