"""After an outage, the watches of a Java client that only watches resume long after the cluster serves again.

All controllers are killed for 48 s. Eight clients watch the reservations. With --control each client also makes
one call during the outage, which starts its health probes.
"""
import subprocess
import time

from client_cluster import IS_CONTROL, Cluster, SetupError, create_java_command, create_ring, run_script, wait_until

OUTAGE_SECONDS = 48
SOURCE = """
void main(String[] arguments) throws Exception {
  List<URI> urls = Stream.of(arguments).skip(1).map(URI::create).toList();
  List<NetquorumClient> clients = Stream.generate(() -> NetquorumClient.newBuilder(urls).build()).limit(8).toList();
  List<CompletableFuture<Long>> deliveryTimes = new ArrayList<>();
  for (NetquorumClient client : clients) {
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    CompletableFuture<Long> deliveryNanos = new CompletableFuture<>();
    deliveryTimes.add(deliveryNanos);
    client.watchReservations(0, events -> {
      started.complete(true);
      if (events.getChangedCount() > 0) {
        deliveryNanos.complete(System.nanoTime());
      }
    });
    started.get(20, TimeUnit.SECONDS);
  }
  BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
  IO.println("watching");
  input.readLine();
  if (Boolean.parseBoolean(arguments[0])) {
    clients.forEach(NetquorumClient::getStatusAsync);
  }
  input.readLine();
  long startNanos = System.nanoTime();
  List<String> delaysSeconds = new ArrayList<>();
  for (CompletableFuture<Long> deliveryNanos : deliveryTimes) {
    delaysSeconds.add(Long.toString((deliveryNanos.get(150, TimeUnit.SECONDS) - startNanos) / 1_000_000_000));
  }
  IO.println(String.join(" ", delaysSeconds));
  System.exit(0);
}
"""


def run_test(directory):
    cluster = Cluster(directory / "cluster", create_ring())
    process = subprocess.Popen(create_java_command(directory, SOURCE, IS_CONTROL, *cluster.urls.values()),
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        if process.stdout.readline().strip() != "watching":
            raise SetupError("the watches did not start")
        cluster.run_command("local", "fault", "kill", *cluster.urls)
        print("killed", file=process.stdin, flush=True)
        time.sleep(OUTAGE_SECONDS)
        cluster.run_command("local", "fault", "restart", *cluster.urls)
        body = {"source": "s0", "destination": "s1", "bandwidth_mbps": 1, "max_delay_us": 1000}
        wait_until(lambda: cluster.send_request("c1", "PUT", "/v1/reservations/r1", body)[0] == 200, "a reserve", 60)
        print("reserved", file=process.stdin, flush=True)
        delays_seconds = sorted(map(int, process.stdout.readline().split()))
        return (max(delays_seconds) > 5, "every watch delivers a reserve within 5 s of its acknowledgement",
                f"delays of {delays_seconds} s")
    finally:
        process.kill()


run_script(run_test)
