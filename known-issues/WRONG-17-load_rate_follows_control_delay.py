"""load_mbps divides by the time between requests, so a delayed request gives a wrong rate.

A reservation carries a constant 800 Mbit/s on a link of 1,000. 5% of the packets of the OpenFlow connections are lost,
so TCP retransmits some statistics requests. With --control none are lost.
"""

import asyncio

import routed_cluster as harness


async def run_scenario(directory, is_control):
    cluster = harness.Cluster(directory, 3, harness.create_topology({"a": "region0", "b": "region0"}, [("a", "b", 1000, 100)]))
    client = await cluster.start_cluster()
    await client.reserve_path(1, "r1", "a", "b", 800)
    await asyncio.sleep(4)
    cluster.drop_packets(cluster.nodes, [harness.CLIENT_NODE], (harness.OPENFLOW,), 0 if is_control else 5)
    samples = {}
    for _ in range(300):
        _, reply = await client.call_http(1, "GET", "/v1/load", {"switch": "a"})
        samples.update({link["transmitted_bytes"]: (link["load_mbps"], link["utilization"])
                        for link in reply.get("links", []) if link["source"] == "a"})
        await asyncio.sleep(0.07)
    rates = sorted(rate for rate, _ in samples.values())
    wrong_count = sum(abs(rate - 800) > 400 for rate in rates)
    print(f"expected load_mbps near 800; got {rates[0]:.0f} to {rates[-1]:.0f} (utilization up to {max(samples.values())[1]:.2f}), with"
          f" {wrong_count} of {len(rates)} readings off by over 50% and {sum(abs(rate - 800) > 80 for rate in rates)} by over 10%")
    return int(wrong_count > 0)


harness.run_reproducer(run_scenario)
