"""Expected: reservations that are DOWN and retry do not keep the cluster from serving writes elsewhere.

Trigger: a trunk with GOLD_COUNT reservations of 2,000 Mbit/s and priority 1 fails. Their only detour is full with
BULK_COUNT reservations of 1 Mbit/s, so each needs more than the limit of 1,024 victims, and stays DOWN.
Control: they have the same priority as the others, and stay DOWN too.
"""

import time

from harness.load_cluster import Topology, WriteProbe, create_reserve, log_message, run_script

BULK_COUNT = 180_000
GOLD_COUNT = 1_000
SETTLING_SECONDS = 20
MEASUREMENT_SECONDS = 30


def run_scenario(cluster, is_control):
    topology = Topology()
    bulk_sources, gold_sources = topology.add_edge_switches("a", 40), topology.add_edge_switches("c", 40)
    destinations = topology.add_edge_switches("b", 40)
    topology.add_link("a", "b", BULK_COUNT)
    trunk = topology.add_link("c", "b")
    topology.add_link("c", "a")
    topology.add_link("x", "y")
    cluster.start_processes(topology.encode_inventory(), "2g")
    cluster.require_calls(
        [
            create_reserve(f"bulk{index}", bulk_sources[index % 40], destinations[index % 37])
            for index in range(BULK_COUNT)
        ]
    )
    cluster.require_calls(
        [
            create_reserve(
                f"gold{index}",
                gold_sources[index % 40],
                destinations[index % 37],
                2000,
                priority=4 if is_control else 1,
            )
            for index in range(GOLD_COUNT)
        ]
    )
    cluster.wait_until_installed()
    leader, follower = cluster.find_leader(), cluster.find_follower()
    log_message(f"failing the trunk: {cluster.describe_status(follower)}")
    cluster.set_links([trunk], is_up=False)
    time.sleep(SETTLING_SECONDS)
    probe = WriteProbe(cluster, "x", "y")
    thread_seconds = cluster.get_thread_seconds(leader)
    for _ in range(MEASUREMENT_SECONDS // 5):
        time.sleep(5)
        log_message(cluster.describe_status(follower))
    log_message(f"CPU seconds of the leader: {(cluster.get_thread_seconds(leader) - thread_seconds).most_common(4)}")
    down_count = cluster.get_status(follower).get("down_reservation_count")
    probe.stop_writes()
    return (
        probe.get_median_seconds() > 1,
        f"expected a median below 1 s for the reserves on an unrelated link from {SETTLING_SECONDS} s after the failure;"
        f" got {probe.describe_results()}, with {down_count} of {GOLD_COUNT} reservations DOWN",
    )


run_script(run_scenario)
