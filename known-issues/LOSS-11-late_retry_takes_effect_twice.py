"""After 131,072 other cancellations, a cancelled reserve without a fence is created.

A resize, a release and a reserve succeed, and a later write replaces the result of each. Another reserve is withdrawn with
cancel_request_id before it arrives. Another client then sends 540,000 releases that cancel reserves of absent ids. The
four requests are sent with their original request_id. With --control, the other client sends 20,000 releases.
"""

import random
import time

import routed_cluster as harness


async def run_scenario(directory, is_control):
    topology = harness.create_topology({"a": "region0", "b": "region0"}, [("a", "b", 100_000, 100)])
    client = await harness.Cluster(directory, 3, topology, java_options="").start_cluster()
    body = {"source": "a", "destination": "b", "bandwidth_mbps": 10, "max_delay_us": 1000}
    requests = {name: (method, f"/v1/reservations/{name}", {**fields, "request_id": random.getrandbits(62)})
                for name, method, fields in [
                    ("resize", "PATCH", {"bandwidth_mbps": 10}), ("resize-with-age", "PATCH", {"bandwidth_mbps": 10}),
                    ("release", "DELETE", {}), ("reserve", "PUT", body), ("cancelled", "PUT", body)]}
    start = time.time()
    for name in ("resize", "resize-with-age", "release"):
        await client.reserve_path(1, name, "a", "b", 100)
        await client.require_http(1, *requests[name])
    for name in ("resize", "resize-with-age"):
        await client.require_http(1, "PATCH", requests[name][1], {"bandwidth_mbps": 900})
    await client.reserve_path(1, "release", "a", "b", 900)
    await client.require_http(1, *requests["reserve"])
    await client.require_http(1, "DELETE", requests["reserve"][1])
    await client.call_http(1, "DELETE", requests["cancelled"][1], {"cancel_request_id": requests["cancelled"][2]["request_id"]})
    remaining_count = 20_000 if is_control else 540_000
    for _ in range(10):
        if remaining_count > 0:
            counts = await client.multiplex_calls(1, lambda index: {"release": {
                "id": f"absent-{index}", "request_id": random.getrandbits(62), "cancel_request_id": index + 1}}, remaining_count)
            print(f"other releases after {time.time() - start:.0f} s: {dict(counts)}")
            remaining_count -= counts["NOT_FOUND"]
    requests["resize-with-age"][2]["retry_age_ms"] = int(1000 * (time.time() - start)) + 1
    expected, got = {"resize": 900, "resize-with-age": 900, "release": 900, "reserve": "NOT_FOUND", "cancelled": "NOT_FOUND"}, {}
    for name, request in requests.items():
        print(f"late attempt of {name}: {(await client.call_http(2, *request))[0]}")
        outcome, reply = await client.call_http(1, "GET", request[1])
        got[name] = reply.get("bandwidth_mbps", outcome)
    print(f"expected {expected}; got {got}")
    return int(got != expected)


harness.run_reproducer(run_scenario)
