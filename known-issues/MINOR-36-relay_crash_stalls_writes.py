"""Under the policy's raised W, the crash of one follower's host stalls the writes at the leader.

Nine controllers run in three regions, and reads make the policy raise W above 6. Each follower of the two other
regions in turn stops sending, as a host does that loses power. The stall occurs if it is its region's relay.
--control  There are no reads, so W stays at the majority.
"""

import asyncio
import itertools
import time

import routed_cluster as harness

STALL_SECONDS = 0.25


async def run_scenario(directory, is_control):
    topology = harness.create_topology({"a": "region1", "b": "region1"}, [("a", "b", 400, 100)])
    cluster = harness.Cluster(directory, 9, topology, [[1, 20, 30], [20, 1, 25], [30, 25, 1]])
    client = await cluster.start_cluster()
    await client.reserve_path(1, "r", "a", "b", 300)
    leader = await client.find_leader(cluster.nodes)
    latencies = []

    async def repeat_reads():
        while not is_control:
            await client.call_http(leader, "GET", "/v1/reservations/absent")
            await asyncio.sleep(0.04)

    async def repeat_writes():
        for index in itertools.count():
            start = time.monotonic()
            await client.call_http(leader, "PATCH", "/v1/reservations/r", {"bandwidth_mbps": 10 + index % 2, "wait_for": "COMMITTED"})
            latencies.append(time.monotonic() - start)
            await asyncio.sleep(0.03)

    async def get_write_quorum():
        return (await client.require_http(leader, "GET", "/v1/quorums"))["quorums"][0]["write_quorum"]

    load = asyncio.gather(repeat_writes(), *(repeat_reads() for _ in range(20)))
    await asyncio.sleep(5)
    worst_latencies = []
    for node in [each for each in cluster.nodes if each % 3 != leader % 3]:
        write_quorum = await get_write_quorum()
        latencies.clear()
        cluster.drop_packets([node], cluster.nodes)
        await asyncio.sleep(1.3)
        worst_latencies.append(max(latencies, default=1.3))
        print(f"leader c{leader}, W = {write_quorum}, c{node} is silent: the slowest write took {worst_latencies[-1]:.3f} s")
        cluster.heal_network()
        if worst_latencies[-1] > STALL_SECONDS:
            break
        await asyncio.sleep(3)
    load.cancel()
    await asyncio.gather(load, return_exceptions=True)
    stall_count = sum(each > STALL_SECONDS for each in worst_latencies)
    print(f"expected no write above {STALL_SECONDS} s after one crash; got one after {stall_count} of {len(worst_latencies)} crashes")
    return int(stall_count > 0)


harness.run_reproducer(run_scenario)
