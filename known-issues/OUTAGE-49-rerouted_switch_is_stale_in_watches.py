"""A switch whose round trip rises to 220 ms nears the age bound despite extra probes, so some partial watches show it as stale.

The controllers are 140 ms apart. --control raises it to 100 ms.
"""

import collections
import concurrent.futures
import time

from harness.reproducer import run_reproducer
from harness.routed_cluster import RoutedCluster, get_url
from harness.routed_network import CLIENT_NODE, OPENFLOW
from harness.topology import REGIONS, create_topology


def run_scenario(directory, is_control):
    cluster = RoutedCluster(directory, 3, [[0, 140, 140], [140, 0, 140], [140, 140, 0]])
    links = [("s1", "s2", 1000, 100), ("s2", "s3", 1000, 100), ("s1", "s3", 1000, 100)]
    cluster.start_emulated_network(create_topology(dict(zip(("s1", "s2", "s3"), REGIONS)), links))
    time.sleep(5)
    cluster.network.set_round_trip(cluster.nodes, [CLIENT_NODE], 100 if is_control else 220, [OPENFLOW])
    time.sleep(8)
    views, deadline = [], time.monotonic() + 10

    def read_views(node):
        # A message that passes the age bound while it is encoded ends its watch.
        for view in cluster.grpc_client.read_stream("watch_topology", get_url(node), {"partial": True}, 30):
            views.append(view)
            if time.monotonic() > deadline:
                break

    with concurrent.futures.ThreadPoolExecutor(len(cluster.nodes)) as executor:
        list(executor.map(read_views, cluster.nodes))
    if not views:
        raise RuntimeError("no watch delivered a message")
    outcomes = collections.Counter(
        "partial stale"
        if view["stale_switches"] or any(link["state"] != "UP" for link in view["links"])
        else "partial fresh"
        for view in views
    )
    ages = [view["age_ms"] for view in views]
    print(f"age_ms from {min(ages)} to {max(ages)}")
    return outcomes["partial stale"] > 0.1 * len(views), f"expected only fresh views; got {dict(outcomes)}"


run_reproducer(run_scenario)
