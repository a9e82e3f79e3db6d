// Reserves a path, prints it, resizes it and releases it, with the Java client.
//
//   java --enable-native-access=ALL-UNNAMED -cp 'lib/*' examples/ReservePath.java \
//     URL[,URL...] SOURCE DESTINATION
//
// In a checkout, the class path is 'build/lib/*'. A cluster with TLS also needs the environment
// variables NETQUORUM_AUTHORITY and NETQUORUM_TOKEN_FILE.

import org.netquorum.api.Hop;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.client.ClientBuilder;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;

void main(String[] arguments) throws IOException {
  if (arguments.length != 3) {
    System.err.println("usage: ReservePath.java URL[,URL...] SOURCE DESTINATION");
    System.exit(2);
  }
  ClientBuilder builder =
      NetquorumClient.newBuilder(Stream.of(arguments[0].split(",")).map(URI::create).toList());
  if (System.getenv("NETQUORUM_AUTHORITY") != null) {
    builder.setAuthorityCertificate(Path.of(System.getenv("NETQUORUM_AUTHORITY")));
    builder.setToken(Files.readString(Path.of(System.getenv("NETQUORUM_TOKEN_FILE"))).strip());
  }
  String id = "java-example";
  try (NetquorumClient client = builder.build()) {
    Reservation reservation =
        client.reserve(
            ReserveRequest.newBuilder()
                .setId(id)
                .setSource(arguments[1])
                .setDestination(arguments[2])
                .setBandwidthMbps(100)
                .setMaxDelayUs(100_000)
                .build());
    List<String> switches = reservation.getPathList().stream().map(Hop::getSwitch).toList();
    IO.println(reservation.getState() + ": " + String.join(" -> ", switches));

    try {
      reservation =
          client.resize(ResizeRequest.newBuilder().setId(id).setBandwidthMbps(200).build());
      IO.println("resized to " + reservation.getBandwidthMbps() + " Mbit/s");
    } finally {
      client.release(ReleaseRequest.newBuilder().setId(id).build());
      IO.println("released " + id);
    }
  } catch (NetquorumException failure) {
    System.err.println(failure.getReason() + ": " + failure.getMessage());
    System.exit(1);
  }
}
