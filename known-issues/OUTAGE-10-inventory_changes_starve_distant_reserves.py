"""A sequence of inventory changes at the leader makes every reserve at a distant controller fail.

One operator client sets the capacity of the link x-y, one request at a time. The reserves go from a to b, and never
cross that link. --control sends the same requests with an unchanged capacity.
"""

import collections
import threading
import time

from local_cluster import IS_CONTROL, create_topology, run_scenario

WAN = {"regions": ["r0", "r1", "r2"], "round_trip_ms": [[0, 10, 70], [10, 0, 70], [70, 70, 0]]}
DURATION_SECONDS = 25


def change_inventory(cluster, controller_id, link, deadline, outcomes):
    connection = cluster.open_connection(controller_id)
    while time.monotonic() < deadline:
        capacity_mbps = 1000 if IS_CONTROL else 900 + outcomes.total() % 100
        _, reply = connection.send_request("PUT", "/v1/inventory", {"links": [{**link, "capacity_mbps": capacity_mbps}]})
        outcomes[reply.get("reason", "OK")] += 1


def run_test(cluster):
    topology = create_topology([("a", 1, "b", 1, 1000, 100), ("x", 1, "y", 1, 1000, 100)],
                               {"a": "r2", "b": "r2", "x": "r0", "y": "r1"})
    cluster.start_controllers(topology, wan=WAN)
    distant = next(entry["id"] for entry in cluster.get_controllers().values() if entry["region"] == "r2")
    leader = cluster.wait_for_leader_outside("r2")

    deadline = time.monotonic() + DURATION_SECONDS
    change_outcomes, outcomes = collections.Counter(), collections.Counter()
    operator = threading.Thread(target=change_inventory,
                                args=(cluster, leader, topology["links"][1], deadline, change_outcomes))
    operator.start()
    time.sleep(2)
    connection = cluster.open_connection(distant)
    while (start := time.monotonic()) < deadline - 5:
        status, reply = connection.send_request("PUT", f"/v1/reservations/r{outcomes.total()}", {
            "source": "a", "destination": "b", "bandwidth_mbps": 1, "max_delay_us": 1000})
        outcomes[reply.get("reason", "OK")] += 1
        if status != 200:
            print(f"reserve on {distant} after {time.monotonic() - start:.1f} s: {status} {reply}")
    operator.join()
    print("inventory changes:", dict(change_outcomes))
    return set(outcomes) != {"OK"}, f"expected: every reserve on {distant} succeeds; got: {dict(outcomes)}"


run_scenario(run_test)
