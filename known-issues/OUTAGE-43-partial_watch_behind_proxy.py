#!/usr/bin/python3
"""Behind a TCP load balancer, a partial Java topology watch stays on a controller that is cut off from the majority.

The proxy sends each new connection to the first controller whose /readyz answers 200. The controller of the watch is
partitioned, and 5 s later the watched link fails. --control gives the client the three URLs instead of the proxy's.
"""

import contextlib
import socket
import sys
import threading

sys.dont_write_bytecode = True
from client_cluster import IS_CONTROL, LAUNCHER, Cluster, SetupError, create_ring, run_java, run_script

SOURCE = r"""
volatile String watchedState = "";

void runCommand(String... command) throws Exception {
  if (new ProcessBuilder(command).start().waitFor() != 0) {
    throw new IllegalStateException(List.of(command) + " failed");
  }
}

void main(String[] arguments) throws Exception {
  List<URI> urls = Stream.of(arguments[0].split(",")).map(URI::create).toList();
  ViewRequest scope = ViewRequest.newBuilder().setSwitch("s0").setPort(1).setPartial(true).build();
  try (NetquorumClient client = NetquorumClient.newBuilder(urls).build()) {
    client.getStatus();
    client.withPreferredControllers(urls.subList(0, 1)).watchTopology(
        scope, view -> view.getLinksList().forEach(link -> watchedState = link.getState().name()));
    Thread.sleep(2_000);
    String initialState = watchedState;
    runCommand(arguments[1], "local", "fault", "partition", arguments[3], "--directory", arguments[2]);
    Thread.sleep(5_000);
    runCommand(arguments[1], "local", "network", "down", "s0", "1", "--directory", arguments[2]);
    for (int index = 0; index < 200 && !watchedState.equals("DOWN"); index++) {
      Thread.sleep(100);
    }
    String finalState = watchedState;
    IO.println("RESULT {\"initial\": \"%s\", \"watched\": \"%s\", \"read\": \"%s\"}".formatted(
        initialState, finalState, client.getTopology(scope.toBuilder().setPartial(false).build()).getLinks(0).getState()));
  }
}
"""


def copy_bytes(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener, cluster, controller_ids):
    while True:
        client, _ = listener.accept()
        selected = next((each for each in controller_ids if is_ready(cluster, each)), controller_ids[-1])
        host, port = cluster.urls[selected].split("//")[1].split(":")
        server = socket.create_connection((host, int(port)))
        for pair in (client, server), (server, client):
            threading.Thread(target=copy_bytes, args=pair, daemon=True).start()


def is_ready(cluster, controller_id):
    host, port = cluster.urls[controller_id].split("//")[1].split(":")
    with socket.create_connection((host, int(port))) as connection:
        connection.sendall(b"GET /readyz HTTP/1.1\r\nHost: controller\r\n\r\n")
        return b" 200 " in connection.recv(16)


def run_test(directory):
    cluster = Cluster(directory / "cluster", create_ring())
    follower = cluster.get_followers()[0]
    cluster.run_command("drain", follower)  # The watched switches have other owners.
    controller_ids = sorted(cluster.urls, key=lambda each: each != follower)
    if not is_ready(cluster, follower):
        raise SetupError(f"{follower} is not ready")
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve_proxy, args=(listener, cluster, controller_ids), daemon=True).start()
    urls = [cluster.urls[each] for each in controller_ids] if IS_CONTROL else [f"http://127.0.0.1:{listener.getsockname()[1]}"]
    result = run_java(directory, SOURCE, ",".join(urls), LAUNCHER, cluster.directory, follower)
    if (result["initial"], result["read"]) != ("UP", "DOWN"):
        raise SetupError(f"unexpected link states {result}")
    return (result["watched"] != "DOWN", "the watch shows DOWN within 20 s of the link failure",
            f"the watch shows {result['watched']}, and a read of the same client {result['read']}")


run_script(run_test)
