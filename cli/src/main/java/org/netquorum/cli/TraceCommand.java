package org.netquorum.cli;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.Payload;
import org.netquorum.api.Reservation;
import org.netquorum.client.NetquorumClient;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.emulator.PathTracer;
import org.netquorum.emulator.wire.Packet;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.emulator.wire.TraceHop;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "trace",
    description =
        "Trace a packet through the flow tables of the emulated switches. Fails unless it is delivered.")
@SuppressWarnings("NullAway.Init")
final class TraceCommand extends ClientCommand<Trace> {
  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "ID",
      description = "Trace a packet of this reservation, in each of its directions.")
  private @Nullable String reservationId;

  @Option(
      names = "--switch",
      paramLabel = "SWITCH",
      description = "Instead of ID: the switch that receives the packet.")
  private @Nullable String switchId;

  @Option(names = "--in-port", paramLabel = "PORT", description = "Default: the LOCAL port.")
  private int inPort;

  @Option(
      names = "--label",
      split = ",",
      paramLabel = "LABEL",
      description = "The MPLS labels, top first. Default: none.")
  private List<Integer> labels = new ArrayList<>();

  @Option(names = "--vlan", paramLabel = "VLAN", description = "Default: untagged.")
  private int vlan;

  @Option(names = "--ipv4-source", paramLabel = "ADDRESS", description = "Default: 0.0.0.0.")
  private String source = "";

  @Option(names = "--ipv4-destination", paramLabel = "ADDRESS", description = "Default: 0.0.0.0.")
  private String destination = "";

  @Option(
      names = "--cached",
      negatable = true,
      defaultValue = "true",
      fallbackValue = "true",
      description =
          "Forward at the first switch by its flow cache, as for an active flow, or by its tables. Default: the cache.")
  private boolean cached;

  @Option(
      names = "--standby",
      description = "With ID: trace the standby path from its second switch, not the path in use.")
  private boolean tracesStandby;

  @Override
  Trace sendRequest(NetquorumClient client) throws IOException {
    Path directory = command.findOption("--directory").getValue();
    if (directory == null) {
      throw new IllegalArgumentException(
          "--directory is required, since cluster.json lists the emulators");
    }
    List<Packet> packets =
        createPackets(client).stream()
            .map(packet -> packet.toBuilder().setCached(cached).build())
            .toList();
    try (EmulatorClient emulators = EmulatorClient.connect(ClusterFile.read(directory))) {
      List<Trace> traces = emulators.tracePackets(packets);
      if (tracesStandby) {
        traces = traceStandby(client, emulators, traces);
      }
      return traces.size() == 1
          ? traces.getFirst()
          : traces.getFirst().toBuilder().setReverse(traces.getLast()).build();
    }
  }

  private List<Trace> traceStandby(
      NetquorumClient client, EmulatorClient emulators, List<Trace> ingressTraces) {
    if (reservationId == null) {
      throw new IllegalArgumentException("--standby needs a reservation ID");
    }
    Reservation reservation =
        client.getReservation(GetReservationRequest.newBuilder().setId(reservationId).build());
    if (reservation.getStandbyPathCount() == 0) {
      throw new IllegalArgumentException("reservation " + reservationId + " has no standby path");
    }
    PathTracer tracer = new PathTracer();
    emulators.dumpTables(tracer::addTables);
    PathTracer.Path forward =
        new PathTracer.Path(
            reservation.getStandbyPathList(),
            ingressTraces.getFirst().getHops(0).getCookie(),
            reservation.getPayload() == Payload.ETHERNET);
    List<PathTracer.Path> paths =
        List.of(forward, forward.reverse()).subList(0, ingressTraces.size());
    List<List<Trace>> traces = tracer.tracePaths(emulators, paths);
    List<Trace> results = new ArrayList<>();
    for (int index = 0; index < paths.size(); index++) {
      Hop second = paths.get(index).hops().get(1);
      results.add(
          traces.get(index).isEmpty()
              ? Trace.newBuilder()
                  .setOutcome(Trace.Outcome.NO_RULE)
                  .addHops(
                      TraceHop.newBuilder()
                          .setSwitch(second.getSwitch())
                          .setInPort(second.getInPort()))
                  .build()
              : traces.get(index).getFirst());
    }
    return results;
  }

  @Override
  void printResponse(Trace trace, PrintWriter output) {
    Table table =
        new Table(
            "SWITCH", "IN_PORT", "IN_LABEL", "OUT_PORT", "OUT_LABEL", "METER_KBPS", "OUT_VLAN");
    for (TraceHop hop : trace.getHopsList()) {
      table.addRow(
          hop.getSwitch(),
          formatValue(hop.getInPort(), "LOCAL"),
          Joiner.on(',').join(hop.getInLabelsList()),
          formatValue(hop.getOutPort(), hop.getRuleTimeUs() == 0 ? "" : "LOCAL"),
          Joiner.on(',').join(hop.getOutLabelsList()),
          formatValue((int) hop.getMeterKbps(), ""),
          formatValue(hop.getOutVlan(), ""));
    }
    table.print(output);
    output.println(
        trace.getOutcome() + " at " + Table.escapeText(trace.getHopsList().getLast().getSwitch()));
    if (trace.hasReverse()) {
      output.println();
      printResponse(trace.getReverse(), output);
    }
  }

  @Override
  int getExitCode(Trace trace) {
    if (trace.getOutcome() != Trace.Outcome.DELIVERED) {
      return 1;
    }
    return trace.hasReverse() ? getExitCode(trace.getReverse()) : 0;
  }

  private List<Packet> createPackets(NetquorumClient client) {
    Packet fields =
        Packet.newBuilder()
            .setInPort(inPort)
            .setLabel(labels.isEmpty() ? 0 : labels.getFirst())
            .addAllInnerLabels(labels.stream().skip(1).toList())
            .setVlan(vlan)
            .setIpv4Source(EmulatorClient.parseIpv4(source))
            .setIpv4Destination(EmulatorClient.parseIpv4(destination))
            .build();
    if (reservationId != null && switchId == null && fields.equals(Packet.getDefaultInstance())) {
      return EmulatorClient.createPackets(
          client.getReservation(GetReservationRequest.newBuilder().setId(reservationId).build()));
    }
    if (reservationId != null || switchId == null) {
      throw new IllegalArgumentException(
          "pass either a reservation ID, or --switch with the packet's fields");
    }
    return List.of(fields.toBuilder().setSwitch(switchId).build());
  }

  private static String formatValue(int value, String zeroText) {
    return value == 0 ? zeroText : Integer.toUnsignedString(value);
  }
}
