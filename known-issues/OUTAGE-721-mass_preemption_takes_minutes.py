"""Expected: a restoration that finds no free bandwidth preempts lower priorities, and takes seconds.

Trigger: a trunk with GOLD_COUNT reservations of priority 1 fails. Their only detour is full with BULK_COUNT
reservations of the default priority. All have 1 Mbit/s, so each restoration needs one victim.
Control: the detour has free bandwidth for them.
"""

import time

from harness.load_cluster import Topology, WriteProbe, create_reserve, log_message, run_script

BULK_COUNT = 40_000
GOLD_COUNT = 4_000
TIMEOUT_SECONDS = 20


def run_scenario(cluster, is_control):
    topology = Topology()
    bulk_sources, gold_sources = topology.add_edge_switches("a", 40), topology.add_edge_switches("c", 40)
    destinations = topology.add_edge_switches("b", 40)
    topology.add_link("a", "b", BULK_COUNT + is_control * GOLD_COUNT)
    trunk = topology.add_link("c", "b")
    detour = topology.add_link("c", "a")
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
            create_reserve(f"gold{index}", gold_sources[index % 40], destinations[index % 37], priority=1)
            for index in range(GOLD_COUNT)
        ]
    )
    cluster.wait_until_installed()
    leader, follower = cluster.find_leader(), cluster.find_follower()
    log_message(f"failing the trunk: {cluster.describe_status(follower)}")
    probe = WriteProbe(cluster, "x", "y")
    thread_seconds, start = cluster.get_thread_seconds(leader), time.monotonic()
    cluster.set_links([trunk], is_up=False)
    restored_count = 0
    while restored_count != GOLD_COUNT and time.monotonic() - start < TIMEOUT_SECONDS:
        time.sleep(2)
        restored_count = cluster.get_reserved_mbps(follower, *detour)
        log_message(f"restored={restored_count} {cluster.describe_status(follower)}")
    elapsed_seconds = time.monotonic() - start
    log_message(f"CPU seconds of the leader: {(cluster.get_thread_seconds(leader) - thread_seconds).most_common(4)}")
    probe.stop_writes()
    log_message(f"reserves on an unrelated link: {probe.describe_results()}")
    return (
        restored_count != GOLD_COUNT,
        f"expected {GOLD_COUNT} restorations within {TIMEOUT_SECONDS} s; got {restored_count} after {elapsed_seconds:.0f} s",
    )


run_script(run_scenario)
