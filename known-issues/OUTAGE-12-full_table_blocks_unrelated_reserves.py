"""One switch with a full flow table makes a controller refuse and delay the reserves of unrelated switches.

One application reserves from a to b with wait_for COMMITTED, at most 400 times per second, on 4 connections.
Another one reserves and releases from x to y, which share no link with a or b. Trigger: the flow table of a is full.
--control sets no table limit.
"""

import collections
import threading
import time

from local_cluster import IS_CONTROL, create_topology, run_scenario

DURATION_SECONDS = 30


def create_body(source, destination, **fields):
    return {"source": source, "destination": destination, "bandwidth_mbps": 1, "max_delay_us": 1000, **fields}


def run_bulk_client(cluster, client_index, deadline, outcomes):
    connection = cluster.open_connection("c1")
    while (start := time.monotonic()) < deadline:
        _, reply = connection.send_request("PUT", f"/v1/reservations/bulk{client_index}-{outcomes.total()}",
                                           create_body("a", "b", wait_for="COMMITTED"))
        outcomes[reply.get("reason", "OK")] += 1
        time.sleep(max(0, start + 0.01 - time.monotonic()))


def run_test(cluster):
    cluster.start_controllers(create_topology([("a", 1, "b", 1, 100_000, 100), ("x", 1, "y", 1, 100_000, 100)]))
    connection = cluster.open_connection("c1")
    for _ in range(300):  # Warms up the JVMs.
        connection.send_request("PUT", "/v1/reservations/probe", create_body("x", "y"))
        connection.send_request("DELETE", "/v1/reservations/probe")
    if not IS_CONTROL:
        cluster.run_command("local", "switch", "a", "--table-limit", "100")

    deadline = time.monotonic() + DURATION_SECONDS
    bulk_outcomes = collections.Counter()
    bulk_clients = [threading.Thread(target=run_bulk_client, args=(cluster, index, deadline, bulk_outcomes))
                    for index in range(4)]
    for bulk_client in bulk_clients:
        bulk_client.start()
    outcomes, latencies = collections.Counter(), []
    while (start := time.monotonic()) < deadline:
        _, reply = connection.send_request("PUT", "/v1/reservations/probe", create_body("x", "y"))
        latencies.append(time.monotonic() - start)
        outcomes[reply.get("reason") or reply["state"]] += 1
        connection.send_request("DELETE", "/v1/reservations/probe")
        time.sleep(0.1)
    for bulk_client in bulk_clients:
        bulk_client.join()
    print("reserves from a to b:", dict(bulk_outcomes))
    blocked_seconds = sum(latency for latency in latencies if latency > 1)
    return (blocked_seconds > 3,
            f"expected: every reserve from x to y is INSTALLED within 1 s; got: {dict(outcomes)}, maximum latency "
            f"{max(latencies):.2f} s, {blocked_seconds:.1f} of {DURATION_SECONDS} s spent in calls over 1 s")


run_scenario(run_test)
