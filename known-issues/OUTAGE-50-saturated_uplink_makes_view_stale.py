#!/usr/bin/python3 -B
"""A follower with an uplink of 1 Mbit/s forwards an inventory of 3 MB, and its switches are stale meanwhile.

--control omits the inventory write.
"""
import collections
import threading
import time

from cluster_harness import create_ring_topology, require, run_scenario

REGIONS = ["a", "b", "c"]
SWITCH_COUNT = 30


def run_test(cluster, is_control):
    numbers = cluster.start_cluster(REGIONS, SWITCH_COUNT)
    leader = cluster.find_leader(numbers)
    require(leader is not None, "no controller is the leader")
    follower = max(number for number in numbers if number != leader)
    cluster.run_on_host(follower, "tc qdisc replace dev uplink root tbf rate 1mbit burst 32k latency 400ms")
    if not is_control:
        topology = create_ring_topology(SWITCH_COUNT, REGIONS)
        topology["nodes"] += [{"id": "x" * 110 + str(index), "dpid": 1000 + index, "region": "d"} for index in range(22_000)]
        threading.Thread(target=cluster.send_request, args=(follower, "PUT", "/v1/inventory", topology, 30), daemon=True).start()
    outcomes, deadline = collections.Counter(), time.monotonic() + 10
    while time.monotonic() < deadline:
        outcomes[cluster.send_request(leader, "GET", f"/v1/topology?region={cluster.regions[follower]}")[0]] += 1
        time.sleep(0.1)
    return outcomes["STALE_VIEW"] == 0, "every topology read at the leader OK", dict(outcomes)


run_scenario(run_test)
