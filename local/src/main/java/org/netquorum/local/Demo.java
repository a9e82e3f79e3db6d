package org.netquorum.local;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.Match;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.SwitchOwner;
import org.netquorum.client.NetquorumClient;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.topologyfile.Shape;
import org.netquorum.topologyfile.TopologyFile;
import org.netquorum.topologyfile.TopologyFiles;
import org.netquorum.topologyfile.TopologyGenerator;

/** Orders an Ethernet service on a temporary cluster, and checks that it survives two failures. */
public final class Demo {
  private static final int SWITCH_COUNT = 60;
  private static final int REGION_COUNT = 3;
  private static final int CONTROLLER_COUNT = 9;
  private static final int ACCESS_PORT = 64;
  private static final long STEP_TIMEOUT_SECONDS = 60;
  private static final String RESERVATION_ID = "demo";

  private final NetquorumClient client;
  private final EmulatorClient emulators;
  private final PrintWriter output;

  private Demo(NetquorumClient client, EmulatorClient emulators, PrintWriter output) {
    this.client = client;
    this.emulators = emulators;
    this.output = output;
  }

  /** Runs the demo. It always stops its processes; after a failure it keeps their logs. */
  public static void run(PrintWriter output) throws IOException {
    Path directory = Files.createTempDirectory("netquorum-demo-");
    TopologyFile topology = TopologyGenerator.generate(SWITCH_COUNT, REGION_COUNT, Shape.CLOS, 1);
    TopologyFiles.write(topology, directory.resolve("topology.json"));
    output.println("1. Start a cluster");
    Thread shutdownHook = new Thread(() -> stopCluster(directory));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      ClusterFile cluster =
          LocalCluster.start(
              directory,
              directory.resolve("topology.json"),
              CONTROLLER_COUNT,
              null,
              line -> output.println("   " + line));
      try (NetquorumClient client = cluster.createClientBuilder().setThreadCount(1).build();
          EmulatorClient emulators = EmulatorClient.connect(cluster)) {
        new Demo(client.withTimeout(Duration.ofSeconds(STEP_TIMEOUT_SECONDS)), emulators, output)
            .runSteps(topology, new FaultInjector(directory));
      }
    } catch (IOException | RuntimeException failure) {
      throw new IOException(
          "the demo failed: "
              + failure.getMessage()
              + "; the logs are in "
              + directory.resolve("logs"),
          failure);
    } finally {
      stopCluster(directory);
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
    FaultInjector.deleteTree(directory);
    output.println("The demo succeeded, and the cluster is stopped.");
  }

  private void runSteps(TopologyFile topology, FaultInjector injector) throws IOException {
    List<String> edgeSwitches =
        topology.topology().getNodesList().stream()
            .map(node -> node.getId())
            .filter(id -> "edge".equals(topology.roles().get(id)))
            .toList();
    String source = edgeSwitches.getFirst();
    output.printf(
        "2. Order two-way Ethernet between port %d of %s and of %s: 500 Mbit/s within 50 ms%n",
        ACCESS_PORT, source, edgeSwitches.getLast());
    Reservation reservation =
        client.reserve(
            ReserveRequest.newBuilder()
                .setId(RESERVATION_ID)
                .setSource(source)
                .setDestination(edgeSwitches.getLast())
                .setBandwidthMbps(500)
                .setMaxDelayUs(50_000)
                .setBidirectional(true)
                .setMatch(Match.newBuilder().setInPort(ACCESS_PORT).setEgressPort(ACCESS_PORT))
                .build());
    printPath(reservation);

    output.println("3. Trace a frame in each direction through the flow tables");
    printTrace(reservation);

    Hop failedHop = reservation.getPath((reservation.getPathCount() - 1) / 2);
    output.printf(
        "4. Fail the link on port %d of %s%n", failedHop.getOutPort(), failedHop.getSwitch());
    emulators.setLinkUp(failedHop.getSwitch(), failedHop.getOutPort(), false).join();
    awaitCondition(
        "the frames are delivered again",
        () ->
            traceFrames(reservation).stream()
                    .allMatch(trace -> trace.getOutcome() == Trace.Outcome.DELIVERED)
                && getReservation().getState() == ReservationState.INSTALLED);
    printPath(getReservation());
    printTrace(reservation);

    GetOwnerRequest ownerRequest = GetOwnerRequest.newBuilder().setId(source).build();
    SwitchOwner oldOwner = client.getOwner(ownerRequest);
    output.printf(
        "5. Kill %s, which owns %s in epoch %d%n",
        oldOwner.getController(), source, oldOwner.getEpoch());
    injector.injectFault(FaultInjector.Fault.KILL, List.of(oldOwner.getController()));
    awaitCondition(
        "the switch has a new owner",
        () -> client.getOwner(ownerRequest).getEpoch() > oldOwner.getEpoch());
    SwitchOwner newOwner = client.getOwner(ownerRequest);
    output.printf(
        "   %s owns %s in epoch %d%n", newOwner.getController(), source, newOwner.getEpoch());
    printTrace(reservation);

    output.println("6. Release the reservation");
    client.release(ReleaseRequest.newBuilder().setId(RESERVATION_ID).build());
    awaitCondition("no switch holds a rule", () -> emulators.getStatus().getRuleCount() == 0);
  }

  private Reservation getReservation() {
    return client.getReservation(GetReservationRequest.newBuilder().setId(RESERVATION_ID).build());
  }

  private List<Trace> traceFrames(Reservation reservation) {
    return emulators.tracePackets(EmulatorClient.createPackets(reservation));
  }

  private void printPath(Reservation reservation) {
    output.printf(
        "   %s, %d us: %s%n",
        reservation.getState(),
        reservation.getDelayUs(),
        reservation.getPathList().stream().map(Hop::getSwitch).collect(Collectors.joining(" > ")));
  }

  private void printTrace(Reservation reservation) throws IOException {
    List<Trace> traces = traceFrames(reservation);
    List<String> ends = List.of(reservation.getDestination(), reservation.getSource());
    for (int direction = 0; direction < ends.size(); direction++) {
      Trace trace = traces.get(direction);
      String lastSwitch = trace.getHopsList().getLast().getSwitch();
      if (trace.getOutcome() != Trace.Outcome.DELIVERED
          || !lastSwitch.equals(ends.get(direction))) {
        throw new IOException("the frame ended with " + trace.getOutcome() + " at " + lastSwitch);
      }
    }
    output.printf(
        "   DELIVERED at %s and at %s, with the labels %s on the first links%n",
        ends.getFirst(),
        ends.getLast(),
        traces.stream().map(trace -> trace.getHops(0).getOutLabelsList()).toList());
  }

  private void awaitCondition(String description, BooleanSupplier condition) throws IOException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > TimeUnit.SECONDS.toNanos(STEP_TIMEOUT_SECONDS)) {
        throw new IOException(
            "timeout after " + STEP_TIMEOUT_SECONDS + " s of waiting until " + description);
      }
      LockSupport.parkNanos(5_000_000);
    }
    output.printf("   %s after %d ms%n", description, (System.nanoTime() - startNanos) / 1_000_000);
  }

  private static void stopCluster(Path directory) {
    try {
      LocalCluster.stop(directory);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
