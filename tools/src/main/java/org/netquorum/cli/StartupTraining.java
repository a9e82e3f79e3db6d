package org.netquorum.cli;

import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.netquorum.api.Hop;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.server.api.ApiServer;

/**
 * The training run of the launcher's AOT cache. It loads the classes of the API server, the client
 * and the commands, so that later JVMs map them instead of parsing and verifying them.
 */
public final class StartupTraining {
  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    BindableService reservations =
        new ReservationServiceGrpc.ReservationServiceImplBase() {
          @Override
          public void reserve(ReserveRequest request, StreamObserver<Reservation> observer) {
            observer.onNext(Reservation.newBuilder().addPath(Hop.getDefaultInstance()).build());
            observer.onCompleted();
          }
        };
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Path directory = Files.createTempDirectory("netquorum-training");
    try (ApiServer server =
        new ApiServer("127.0.0.1", 0, null, List.of(reservations), registry, () -> true)) {
      server.start();
      ClusterFile.ControllerEntry controller =
          new ClusterFile.ControllerEntry(
              "c1", "region", "http://127.0.0.1:" + server.getPort(), "127.0.0.1:6653", 0, null);
      new ClusterFile(List.of(controller), List.of(), "topology.json", null, null, null, null)
          .write(directory);
      String reserve = "reserve r --source a --destination b --bandwidth-mbps 1 --max-delay-us 1";
      for (String line :
          List.of(
              reserve, reserve + " --json", "status", "links", "topology", "quorum", "--help")) {
        String[] words =
            Stream.concat(
                    Arrays.stream(line.split(" ")),
                    Stream.of("--timeout=5", "--directory=" + directory))
                .toArray(String[]::new);
        Main.createCommandLine(words).execute(words);
      }
    } finally {
      Files.deleteIfExists(directory.resolve(ClusterFile.FILE_NAME));
      Files.delete(directory);
    }
    System.exit(0);
  }
}
