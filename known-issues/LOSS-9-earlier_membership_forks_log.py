"""Hosts with images from before a membership change form a second cluster.

An image holds the data directory and membership.json, and restoring it reboots the host.

--fault=grown     3 members grow to 5 while c3 is powered off. c1 and c2 (2 of 5, within tolerated_rollbacks) are restored.
                  c1 to c3 start behind a partition (default).
--fault=replaced  c4 to c6 replace c1 to c3. The three removed hosts are restored, without any partition.
--control         One host keeps its current membership.json.
"""

import shutil
import signal
import sys
import time

from harness.reproducer import run_reproducer
from harness.routed_cluster import RoutedCluster
from harness.topology import create_topology
from harness.waiting import wait_until

IS_REPLACED = "--fault=replaced" in sys.argv


def run_scenario(directory, is_control):
    new_nodes, restored_nodes = ([4, 5, 6], [1, 2, 3]) if IS_REPLACED else ([4, 5], [1, 2])
    cluster = RoutedCluster(directory, 3, spare_nodes=new_nodes, java_options="-Xmx256m -XX:TieredStopAtLevel=1")
    cluster.start_emulated_network(create_topology(dict.fromkeys("ab", "region0"), [("a", "b", 1000, 100)]))
    for name in ("first", "second"):
        cluster.reserve_path(name, "a", "b", 10)
    for node in restored_nodes:
        cluster.processes[node].send_signal(signal.SIGSTOP)
        shutil.copytree(cluster.get_state_directory(node), directory / f"image{node}")
        cluster.processes[node].send_signal(signal.SIGCONT)
    if not IS_REPLACED:
        cluster.kill_controller(3)
    cluster.init_controllers(new_nodes, "--add")
    for node in new_nodes:
        cluster.start_controller(node)
    for node in new_nodes:
        wait_until(lambda: cluster.call_api(node, "GET", "/healthz")["outcome"] == "OK", 40)
        cluster.run_client([1], "add-controller", cluster.get_state_directory(node) / "config.json")
    for node in cluster.nodes if IS_REPLACED else []:
        time.sleep(1)
        cluster.run_client([4], "remove-controller", f"c{node}")

    def resize_reservation(node, name):
        def send_resize():
            event = cluster.call_api(
                node, "PATCH", f"/v1/reservations/{name}", {"bandwidth_mbps": 900, "wait_for": "COMMITTED"}
            )
            return event["outcome"] == "OK" and event["reply"]

        reply = wait_until(send_resize, 25)
        print(
            f"resize of {name} to 900 at c{node}:",
            f"{reply['state']}, revision {reply['revision']}" if reply else "not acknowledged",
        )
        return bool(reply)

    if not resize_reservation(4, "first"):
        raise RuntimeError("the new membership acknowledged no write")
    for node in cluster.nodes:
        cluster.power_off_host(node)
    if is_control:
        shutil.copy(cluster.get_state_directory(1) / "membership.json", directory / "image1")
    for node in restored_nodes:
        shutil.rmtree(cluster.get_state_directory(node))
        shutil.move(directory / f"image{node}", cluster.get_state_directory(node))
    if IS_REPLACED:
        time.sleep(12)
    else:
        cluster.network.drop_peer_packets(cluster.nodes, new_nodes)
    for node in cluster.nodes:
        cluster.start_controller(node)
    has_forked = resize_reservation(1, "second")
    cluster.network.heal_partitions()
    time.sleep(15)
    for node in cluster.nodes + new_nodes:
        event = cluster.call_api(node, "GET", "/v1/reservations")
        print(
            f"15 s later, c{node}: exit status {cluster.processes[node].poll()}, {event['outcome']}",
            {each["id"]: each["bandwidth_mbps"] for each in event["reply"].get("reservations", [])},
            [problem[:110] for problem in cluster.get_status(node).get("problems", [])],
        )
    return has_forked, f"expected one acknowledged resize to 900 on a link of 1,000 Mbit/s; got {1 + has_forked}"


run_reproducer(run_scenario)
