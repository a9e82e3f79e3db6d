#!/usr/bin/python3 -B
"""Two followers that reach the leader but not each other refuse most topology reads, for as long as the fault lasts.

The round trip between the three controllers is 140 ms. With --control the followers reach each other.
"""
import asyncio
import collections
import time

import routed_cluster as harness

ROUND_TRIP_MS = 140


async def run_scenario(directory, is_control):
    topology = harness.create_topology({f"s{node}": harness.REGIONS[node - 1] for node in (1, 2, 3)}, [
        ("s1", "s2", 1000, 100), ("s2", "s3", 1000, 100), ("s1", "s3", 1000, 100)])
    cluster = harness.Cluster(directory, 3, topology, [
        [0 if source == target else ROUND_TRIP_MS for target in range(3)] for source in range(3)])
    client = await cluster.start_cluster()
    await asyncio.sleep(8)
    leader = await client.find_leader(cluster.nodes)
    first, second = (node for node in cluster.nodes if node != leader)
    if (await client.find_owner(leader, f"s{second}"))[0] != second:
        raise harness.SetupError(f"c{second} does not own s{second}")
    if not is_control:
        cluster.drop_packets([first], [second])
    await asyncio.sleep(5)

    async def count_outcomes(node):
        outcomes, deadline = collections.Counter(), time.monotonic() + 10
        while time.monotonic() < deadline:
            outcomes[(await client.call_http(node, "GET", "/v1/topology"))[0]] += 1
            await asyncio.sleep(0.03)
        return outcomes

    at_follower, at_leader = await asyncio.gather(count_outcomes(first), count_outcomes(leader))
    if at_leader["OK"] < 0.95 * at_leader.total():
        raise harness.SetupError(f"the leader's reads fail too: {dict(at_leader)}")
    print(f"expected every topology read OK; got {dict(at_follower)} at a follower and {dict(at_leader)} at the leader")
    return int(at_follower["STALE_VIEW"] > 0.1 * at_follower.total())


harness.run_reproducer(run_scenario)
