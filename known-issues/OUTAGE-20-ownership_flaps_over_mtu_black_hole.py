"""If only small packets pass between an owner and its switch, the ownership changes without end.

Packets above 1,400 bytes (--mtu) between c1 and the switches are dropped; c2 and c3 have working connections. A client reserves in
bursts of 30. With --control all packets between c1 and the switches are dropped.
"""

import asyncio
import collections
import time

import routed_cluster as harness


async def run_scenario(directory, is_control):
    cluster = harness.Cluster(directory, 3, harness.create_topology({"a": "region0", "b": "region0"}, [("a", "b", 100_000, 100)]))
    client = await cluster.start_cluster()
    await asyncio.sleep(5)
    owners, outcomes, tasks = [await client.find_owner(2, "a")], collections.Counter(), []
    cluster.drop_packets([1], [harness.CLIENT_NODE], (harness.OPENFLOW,), 100 if is_control else -harness.get_option("mtu", 1400))

    async def reserve_path(number):
        outcome, reply = await client.call_http(2, "PUT", f"/v1/reservations/r{number}", {
            "source": "a", "destination": "b", "bandwidth_mbps": 1, "max_delay_us": 1000})
        outcomes[reply.get("state", outcome)] += 1

    start = last_change = time.time()
    for step in range(200):
        if step % 8 == 0:
            tasks += [asyncio.create_task(reserve_path(30 * step + index)) for index in range(30)]
        if (owner := await client.find_owner(2, "a")) != owners[-1]:
            owners.append(owner)
            last_change = time.time()
        await asyncio.sleep(0.25)
    change_count = owners[-1][1] - owners[0][1]
    print(f"owners and epochs: {owners}; reserves: {dict(outcomes)}")
    print(f"expected at most 5 changes of owner in {time.time() - start:.0f} s; got {change_count}, the last after {last_change - start:.0f} s")
    return int(change_count > 5)


harness.run_reproducer(run_scenario)
