package org.netquorum.cli;

import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Match;
import org.netquorum.api.Payload;
import org.netquorum.api.Protection;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReserveRequest;
import org.netquorum.cli.ReservationCommands.InstallingCommand;
import org.netquorum.cli.ReservationCommands.ProtectionType;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "reserve", description = "Reserve a path with guaranteed bandwidth and delay.")
@SuppressWarnings("NullAway.Init")
final class ReserveCommand extends InstallingCommand {
  enum PayloadType {
    IPV4,
    ETHERNET
  }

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

  @Option(names = "--in-port", paramLabel = "PORT", description = "Match this port of the source.")
  private int inPort;

  @Option(names = "--vlan", paramLabel = "N", description = "Match this VLAN.")
  private int vlan;

  @Option(names = "--ipv4-source", paramLabel = "PREFIX", description = "Match this source prefix.")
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
