"""Switches are stale while a storm of port events saturates the CPU.

Three controllers and 600 emulated switches share one core. --control omits the storm.
"""

import collections
import os
import time

from harness.launcher import run_command
from harness.reproducer import run_reproducer
from harness.routed_cluster import EMULATOR_ADDRESS, RoutedCluster
from harness.topology import REGIONS, create_topology

SWITCH_COUNT = 600
EVENTS_PER_SECOND = 40_000
DURATION_SECONDS = 12


def run_scenario(directory, is_control):
    links = [
        (f"s{index}", f"s{(index + step) % SWITCH_COUNT}", 1000, 100)
        for index in range(SWITCH_COUNT)
        for step in range(1, 9)
    ]
    cluster = RoutedCluster(directory, 3)
    cluster.start_emulated_network(
        create_topology({f"s{index}": REGIONS[index % 3] for index in range(SWITCH_COUNT)}, links)
    )
    for process in [cluster.network.router, *cluster.processes.values()]:
        # A thread that exits meanwhile fails the command.
        run_command("taskset", "-apc", min(os.sched_getaffinity(0)), process.pid, check=False)
    time.sleep(3)
    if not is_control:
        result = cluster.grpc_client.call_method(
            "start_flap_storm",
            f"http://{EMULATOR_ADDRESS}",
            {
                "link_indexes": list(range(len(links))),
                "events_per_second": EVENTS_PER_SECOND,
                "start_time_us": time.time_ns() // 1000,
                "duration_ms": 1000 * DURATION_SECONDS,
            },
            timeout_seconds=60,
        )
        if result["outcome"] != "OK":
            raise RuntimeError(f"StartFlapStorm gave {result}")
    outcomes, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        event = cluster.call_api(1, "GET", "/v1/topology?switch=s0&partial=true")
        outcomes["STALE" if event["outcome"] == "OK" and event["reply"]["stale_switches"] else event["outcome"]] += 1
        time.sleep(0.1)
    return outcomes["STALE"] > 0, f"expected no read with a stale switch; got {dict(outcomes)}"


run_reproducer(run_scenario)
