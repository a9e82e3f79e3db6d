#!/usr/bin/python3 -B
"""Switches are stale while a storm of port events saturates the CPU.

Three controllers and 600 emulated switches share one core. --control omits the storm.
"""
import asyncio
import collections
import os
import subprocess
import time

import routed_cluster as harness

SWITCH_COUNT = 600
EVENTS_PER_SECOND = 40_000
DURATION_SECONDS = 12


async def run_scenario(directory, is_control):
    links = [(f"s{index}", f"s{(index + step) % SWITCH_COUNT}", 1000, 100)
             for index in range(SWITCH_COUNT) for step in range(1, 9)]
    cluster = harness.Cluster(directory, 3, harness.create_topology(
        {f"s{index}": harness.REGIONS[index % 3] for index in range(SWITCH_COUNT)}, links))
    client = await cluster.start_cluster()
    for process in cluster.processes.values():
        subprocess.run(["taskset", "-apc", str(min(os.sched_getaffinity(0))), str(process.pid)], capture_output=True)
    await asyncio.sleep(3)
    if not is_control:
        outcome, _ = await client.call_grpc("emulator", "StartFlapStorm", {
            "link_indexes": list(range(len(links))), "events_per_second": EVENTS_PER_SECOND,
            "start_time_us": time.time_ns() // 1000, "duration_ms": 1000 * DURATION_SECONDS}, timeout_seconds=60)
        if outcome != "OK":
            raise harness.SetupError(f"StartFlapStorm gave {outcome}")
    outcomes, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        outcome, reply = await client.call_http(1, "GET", "/v1/topology?switch=s0&partial=true")
        outcomes["STALE" if outcome == "OK" and reply["stale_switches"] else outcome] += 1
        await asyncio.sleep(0.1)
    print(f"expected no read with a stale switch; got {dict(outcomes)}")
    return int(outcomes["STALE"] > 0)


harness.run_reproducer(run_scenario)
