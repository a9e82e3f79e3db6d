#!/usr/bin/python3 -B
"""One switch that executes 20 commands/s makes a controller refuse and delay the reserves of unrelated switches.

Open vSwitch, with a and b behind a proxy. One application resizes 60 reservations from a to b with wait_for COMMITTED, at most 400 times
per second. Another one reserves from x to y. With --control the commands take no extra time.
"""
import collections
import random
import threading
import time

from testbed import OPENFLOW_PORT, run_scenario

LINKS = [("a", 1, "b", 1, 10000, 100), ("x", 1, "y", 1, 10000, 100)]
DURATION_S = 20


def run_load(testbed, is_control):
    testbed.start_network(LINKS, round_trip_ms=2)
    for name in "xy":
        testbed.switches[name].connect_controllers(OPENFLOW_PORT)
    time.sleep(2)
    testbed.wait_until_healthy()
    for index in range(60):
        testbed.put_reservation(f"bulk{index}", "a", "b", 10, wait_for="COMMITTED")
    time.sleep(2)
    testbed.proxy.command_duration_s = 0 if is_control else 0.05
    deadline = time.monotonic() + DURATION_S
    bulk_outcomes = collections.Counter()

    def run_bulk_client(index):
        while (start_time := time.monotonic()) < deadline:
            reply = testbed.resize_reservation(f"bulk{random.randrange(index, 60, 4)}", random.randint(1, 100), wait_for="COMMITTED")
            bulk_outcomes[reply.get("reason", "OK")] += 1
            time.sleep(max(0, start_time + 0.01 - time.monotonic()))

    threads = [threading.Thread(target=run_bulk_client, args=(index,)) for index in range(4)]
    for thread in threads:
        thread.start()
    outcomes, latencies = collections.Counter(), []
    while (start_time := time.monotonic()) < deadline:
        reply = testbed.put_reservation(f"probe{len(latencies)}", "x", "y", 1)
        latencies.append(time.monotonic() - start_time)
        outcomes[reply.get("reason") or reply["state"]] += 1
    for thread in threads:
        thread.join()
    print("resizes from a to b:", dict(bulk_outcomes), "problems:", testbed.list_problems())
    blocked_s = sum(latency for latency in latencies if latency > 1.5)
    return (blocked_s > 5,
            f"expected every reserve from x to y INSTALLED within 1.5 s; got {dict(outcomes)}, a maximum of "
            f"{max(latencies):.1f} s, and {blocked_s:.1f} of {DURATION_S} s in slower calls")


run_scenario(run_load)
