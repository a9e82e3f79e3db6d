"""Reservations that have no path delay the restoration of an unrelated one.

Two grids of switches are joined by one link, which carries all their reservations. It fails. One second later the link of an
unrelated reservation fails, beside a free parallel link. With --control the first link does not fail.
"""

import asyncio
import time

import routed_cluster as harness

SIDE, RESERVATION_COUNT = harness.get_option("side", 35), harness.get_option("reservations", 40_000)


async def run_scenario(directory, is_control):
    switches = {f"{grid}{row}-{column}": "region0" for grid in "gh" for row in range(SIDE) for column in range(SIDE)}
    links = [("g0-0", "h0-0", 400_000, 100), ("x", "y", 1000, 100), ("x", "y", 1000, 200)]
    for grid in "gh":
        for first in range(SIDE):
            for second in range(SIDE - 1):
                links += [(f"{grid}{first}-{second}", f"{grid}{first}-{second + 1}", 400_000, 100),
                          (f"{grid}{second}-{first}", f"{grid}{second + 1}-{first}", 400_000, 100)]
    regions = {name: harness.REGIONS[index % 3] for index, name in enumerate([*switches, "x", "y"])}
    cluster = harness.Cluster(directory, 3, harness.create_topology(regions, links), java_options="-Xmx1g")
    client = await cluster.start_cluster()
    unrelated = await client.reserve_path(1, "unrelated", "x", "y", 10)
    print("reserves:", dict(await client.multiplex_calls(1, lambda index: {"reserve": {
        "id": f"r{index}", "source": "g0-0", "destination": "h0-0", "bandwidth_mbps": 1, "max_delay_us": 1_000_000}}, RESERVATION_COUNT, 1000)))
    await asyncio.sleep(3)
    if not is_control:
        await client.set_link_state("g0-0", 1, False)
    await asyncio.sleep(1)
    start = await client.set_link_state("x", 1, False)

    async def is_restored():
        traces = await client.trace_packets([{"switch": "x", "in_port": 20, "label": unrelated["binding_label"]}])
        return traces[0]["outcome"] == "DELIVERED"

    was_restored, elapsed_seconds = await harness.wait_until(is_restored, 60), time.time() - start
    print("problems:", [problem[:100] for problem in (await client.get_statuses([1]))[0].get("problems", [])])
    print(f"expected the unrelated reservation restored within 3 s; got {'restored' if was_restored else 'not restored'} after {elapsed_seconds:.1f} s")
    return int(elapsed_seconds > 3)


harness.run_reproducer(run_scenario)
