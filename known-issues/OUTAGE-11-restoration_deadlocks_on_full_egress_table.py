"""Restoration never completes if the destination's table is full of the dead paths' own rules.

Five reservations end at b, whose table holds five rules. Their link fails, and a detour is free. The restored state
also needs five rules on b. --control gives b room for six.
"""

import time

from local_cluster import IS_CONTROL, create_topology, run_scenario

OBSERVATION_SECONDS = 40


def run_test(cluster):
    cluster.start_controllers(create_topology([("a", 1, "x", 1, 1000, 100), ("x", 2, "b", 1, 1000, 100),
                                               ("a", 2, "y", 1, 1000, 200), ("y", 2, "b", 2, 1000, 200)]))
    cluster.run_command("local", "switch", "b", "--table-limit", 6 if IS_CONTROL else 5)
    for index in range(5):
        cluster.require_success("c1", "PUT", f"/v1/reservations/r{index}", {
            "source": "a", "destination": "b", "bandwidth_mbps": 10, "max_delay_us": 1000})
    cluster.run_command("local", "network", "down", "a", "1")
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while True:
        time.sleep(1)
        unrestored = [reservation for reservation in cluster.require_success("c1", "GET", "/v1/reservations")["reservations"]
                      if (reservation["state"], reservation["delay_us"]) != ("INSTALLED", 400)]
        if not unrestored or time.monotonic() > deadline:
            break
    print(cluster.run_command("trace", "r0", check=False).stdout.strip())
    return bool(unrestored), (f"expected: 5 reservations INSTALLED on the detour; got: {len(unrestored)} not restored "
                              f"after {OBSERVATION_SECONDS} s {[reservation['state'] for reservation in unrestored]}")


run_scenario(run_test)
