"""A controller whose round trip to the switches rises to 600 ms keeps them, although the others reach them at once.

--control raises it to 100 ms.
"""

import collections
import time

from harness.reproducer import run_reproducer
from harness.routed_cluster import RoutedCluster
from harness.routed_network import CLIENT_NODE, OPENFLOW
from harness.topology import REGIONS, create_topology

SWITCH_COUNT = 6


def run_scenario(directory, is_control):
    cluster = RoutedCluster(directory, 3)
    links = [(f"s{index}", f"s{(index + 1) % SWITCH_COUNT}", 1000, 100) for index in range(SWITCH_COUNT)]
    cluster.start_emulated_network(
        create_topology({f"s{index}": REGIONS[index % 3] for index in range(SWITCH_COUNT)}, links)
    )
    time.sleep(5)
    cluster.network.set_round_trip([2], [CLIENT_NODE], 100 if is_control else 600, [OPENFLOW])
    # The controller is degraded after 5 s, and gets its switches back 15 s later.
    time.sleep(30)
    request = {"source": "s0", "destination": "s1", "bandwidth_mbps": 1, "max_delay_us": 1000}
    outcomes = collections.Counter(
        cluster.call_api(1, "PUT", f"/v1/reservations/r{index}", request)["outcome"] for index in range(4)
    )
    return outcomes["STALE_VIEW"] > 0, f"expected no STALE_VIEW; got {dict(outcomes)}"


run_reproducer(run_scenario)
