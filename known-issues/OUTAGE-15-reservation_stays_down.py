"""A reservation stays DOWN although its path works and no working traffic needs the bandwidth.

--fault=detour        In the ring a-x-b-m, r1 has m-b-x with a tight bound, and r2 has a-x-b. x fails for 3 s.
                      r2 moves to a-m-b and never returns. With --control both fit on one link.
--fault=dead-ingress  Default. r2 starts at a switch that fails, and is released. r1 then needs a link of r2's path.
                      With --control r2 is released before the failure.
"""

import asyncio

import routed_cluster as harness

IS_DETOUR = harness.get_option("fault", "dead-ingress") == "detour"


async def run_scenario(directory, is_control):
    links = ([("a", "x", 1000, 100), ("x", "b", 1000, 100), ("b", "m", 1000, 100), ("m", "a", 1000, 500)] if IS_DETOUR else
             [("m", "x", 1000, 100), ("a", "m", 1000, 100), ("m", "b", 1000, 100), ("b", "x", 1000, 100)])
    client = await harness.Cluster(directory, 3, harness.create_topology(dict.fromkeys("axbm", "region0"), links)).start_cluster()
    await client.reserve_path(1, "r1", "m", "x", 600, max_delay_us=200)
    await client.reserve_path(1, "r2", "a", "b", 400 if is_control and IS_DETOUR else 600)
    if IS_DETOUR:
        await client.set_link_state("x", 0, False)
        await asyncio.sleep(3)
        await client.set_link_state("x", 0, True)
    else:
        if is_control:
            await client.require_http(1, "DELETE", "/v1/reservations/r2")
        await client.set_link_state("a", 0, False)
        await asyncio.sleep(3)
        print("release of r2:", await client.call_http(1, "DELETE", "/v1/reservations/r2"))
        await client.set_link_state("m", 1, False)
    await asyncio.sleep(3)

    async def is_installed():
        return (await client.require_http(1, "GET", "/v1/reservations/r1"))["state"] == "INSTALLED"

    was_restored = await harness.wait_until(is_installed, 27)
    print("bookings:", [(link["source"], link["target"], link["reserved_mbps"], link["retiring_mbps"])
                        for link in (await client.require_http(1, "GET", "/v1/links"))["links"] if link["reserved_mbps"] + link["retiring_mbps"]])
    print("problems:", (await client.get_statuses([1]))[0]["problems"])
    print(f"expected r1 INSTALLED within 30 s; got {(await client.require_http(1, 'GET', '/v1/reservations/r1'))['state']}")
    return int(not was_restored)


harness.run_reproducer(run_scenario)
