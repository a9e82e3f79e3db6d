package org.netquorum.cli;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Exclusions;
import org.netquorum.api.Protection;
import org.netquorum.api.RerouteRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ResizeRequest;
import org.netquorum.cli.ReservationCommands.InstallingCommand;
import org.netquorum.cli.ReservationCommands.ProtectionType;
import org.netquorum.cli.ReservationCommands.RevisionOption;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The commands that change a reservation, make before break. */
@SuppressWarnings("NullAway.Init")
final class EditCommands {
  private EditCommands() {}

  @Command(name = "resize", description = "Change the bandwidth of a reservation.")
  static final class Resize extends InstallingCommand {
    @Option(
        names = "--bandwidth-mbps",
        required = true,
        paramLabel = "N",
        description = "The new bandwidth.")
    private long bandwidthMbps;

    @Mixin private RevisionOption revisionOption;

    @Override
    Reservation sendRequest(NetquorumClient client) {
      return client.resize(
          ResizeRequest.newBuilder()
              .setId(id)
              .setBandwidthMbps(bandwidthMbps)
              .setExpectedRevision(revisionOption.expectedRevision)
              .setWaitFor(waitOption.getState())
              .build());
    }
  }

  @Command(name = "edit", description = "Change the given values of a reservation, all or none.")
  static final class Edit extends InstallingCommand {
    @Option(names = "--bandwidth-mbps", paramLabel = "N", description = "The new bandwidth.")
    private long bandwidthMbps;

    @Option(names = "--max-delay-us", paramLabel = "N", description = "The new delay bound.")
    private @Nullable Long maxDelayMicros;

    @Option(names = "--description", paramLabel = "TEXT", description = "The new description.")
    private @Nullable String description;

    @Option(names = "--priority", paramLabel = "N", description = "The new priority, from 0 to 7.")
    private @Nullable Integer priority;

    @Option(names = "--protection", paramLabel = "TYPE", description = "none or standby.")
    private @Nullable ProtectionType protection;

    @Mixin private ExclusionOptions exclusions;

    @Option(
        names = "--no-exclusions",
        description = "Remove all exclusions. Any --exclude option also replaces them all.")
    private boolean clearsExclusions;

    @Mixin private RevisionOption revisionOption;

    @Override
    Reservation sendRequest(NetquorumClient client) {
      ResizeRequest.Builder request = ResizeRequest.newBuilder().setBandwidthMbps(bandwidthMbps);
      Optional.ofNullable(maxDelayMicros).ifPresent(request::setMaxDelayUs);
      Optional.ofNullable(description).ifPresent(request::setDescription);
      Optional.ofNullable(priority).ifPresent(request::setPriority);
      Optional.ofNullable(protection)
          .ifPresent(type -> request.setProtection(Protection.valueOf(type.name())));
      if (clearsExclusions) {
        request.setExclude(Exclusions.getDefaultInstance());
      }
      exclusions.getExclusions().ifPresent(request::setExclude);
      if (request.build().equals(ResizeRequest.getDefaultInstance())) {
        throw new ParameterException(command.commandLine(), "no option gives a new value");
      }
      return client.resize(
          request
              .setId(id)
              .setExpectedRevision(revisionOption.expectedRevision)
              .setWaitFor(waitOption.getState())
              .build());
    }
  }

  @Command(name = "reroute", description = "Move a reservation to the best path now.")
  static final class Reroute extends InstallingCommand {
    @Mixin private RevisionOption revisionOption;

    @Override
    Reservation sendRequest(NetquorumClient client) {
      return client.reroute(
          RerouteRequest.newBuilder()
              .setId(id)
              .setExpectedRevision(revisionOption.expectedRevision)
              .setWaitFor(waitOption.getState())
              .build());
    }
  }
}
