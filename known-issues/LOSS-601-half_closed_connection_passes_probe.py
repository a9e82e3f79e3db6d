"""An abandoned HTTP/1 write undoes a later acknowledged one, if its caller only half-closes the connection.

A follower with a distant peer loses its peers and its client for 650 ms. The client gives up with shutdown(SHUT_WR), as a
graceful TLS close does, and resizes at the leader. Its socket acknowledges the follower's probe before its FIN arrives.
--control  The client closes the socket.
"""

import socket
import threading
import time

from harness.reproducer import run_reproducer
from harness.routed_cluster import RoutedCluster
from harness.routed_network import API, CLIENT_NODE, get_address
from harness.topology import create_topology
from harness.waiting import require_result

TRIAL_COUNT = 8
CLIENT_TIMEOUT_SECONDS = 0.15
OUTAGE_SECONDS = 0.65


def run_scenario(directory, is_control):
    cluster = RoutedCluster(directory, 5, [[1, 2, 100], [2, 1, 100], [100, 100, 1]])
    cluster.start_emulated_network(create_topology(dict.fromkeys("ab", "region0"), [("a", "b", 100_000, 100)]))

    def find_leader():
        return cluster.is_reconciled() and int(cluster.get_status(1).get("leader", "")[1:] or 0)

    undone_count = 0
    for trial in range(TRIAL_COUNT):
        path = f"/v1/reservations/r{trial}"
        cluster.reserve_path(f"r{trial}", "a", "b", 100)
        leader = require_result(find_leader, 60, "a leader")
        follower = 5 if leader == 2 else 2
        with socket.create_connection((get_address(follower), 7500)) as connection:
            time.sleep(0.3)
            cluster.network.drop_peer_packets([follower], cluster.nodes)
            threading.Timer(0.05, cluster.network.drop_packets, ([follower], [CLIENT_NODE], API)).start()
            start = time.monotonic()
            connection.sendall(f"DELETE {path} HTTP/1.1\r\nHost: netquorum\r\n\r\n".encode())
            time.sleep(CLIENT_TIMEOUT_SECONDS)
            if is_control:
                connection.close()
            else:
                connection.shutdown(socket.SHUT_WR)
            is_resized = cluster.call_api(leader, "PATCH", path, {"bandwidth_mbps": 900})["outcome"] == "OK"
            time.sleep(max(0, start + OUTAGE_SECONDS - time.monotonic()))
            cluster.network.heal_partitions()
            time.sleep(2)
        undone_count += is_resized and cluster.call_api(leader, "GET", path)["outcome"] == "NOT_FOUND"
    return undone_count > 0, f"expected every resized reservation to exist; got {undone_count} released"


run_reproducer(run_scenario)
