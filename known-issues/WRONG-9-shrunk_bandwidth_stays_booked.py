"""Bandwidth that a shrink has freed on the switch stays booked while further resizes arrive, and others get NO_CAPACITY.

A reservation of 900 Mbit/s on a link of 1,000 is resized to 100 or 101 every 50 ms, with wait_for COMMITTED. The owner of
its source switch is 160 ms from the leader. --control sends the same requests, but always with 100.
"""

import itertools
import threading
import time

from local_cluster import IS_CONTROL, create_topology, run_scenario

WAN = {"regions": ["r0", "r1", "r2"], "round_trip_ms": [[0, 20, 160], [20, 0, 160], [160, 160, 0]]}


def create_body(bandwidth_mbps):
    return {"source": "c", "destination": "b", "bandwidth_mbps": bandwidth_mbps, "max_delay_us": 1000}


def resize_repeatedly(cluster, controller_id, stop_event):
    connection = cluster.open_connection(controller_id)
    for bandwidth_mbps in itertools.islice(itertools.cycle([100] if IS_CONTROL else [100, 101]), 1000):
        start = time.monotonic()
        connection.send_request("PATCH", "/v1/reservations/r1", {"bandwidth_mbps": bandwidth_mbps, "wait_for": "COMMITTED"})
        if stop_event.wait(max(0, start + 0.05 - time.monotonic())):
            return


def run_test(cluster):
    cluster.start_controllers(create_topology([("a", 1, "b", 1, 1000, 100), ("c", 1, "b", 2, 1000, 100)],
                                              {"a": "r0", "b": "r1", "c": "r2"}), wan=WAN)
    leader = cluster.wait_for_leader_outside("r2")
    cluster.require_success(leader, "PUT", "/v1/reservations/r1", create_body(900))
    stop_event = threading.Event()
    threading.Thread(target=resize_repeatedly, args=(cluster, leader, stop_event), daemon=True).start()
    time.sleep(10)
    print(cluster.run_command("trace", "r1").stdout.strip())
    link = cluster.require_success(leader, "GET", "/v1/links?switch=c&port=1")["links"][0]
    status, reply = cluster.send_request(leader, "PUT", "/v1/reservations/r2", create_body(500))
    stop_event.set()
    return status != 200, (f"expected: 500 Mbit/s fit 10 s after the shrink; got: {reply.get('reason') or reply['state']}, "
                           f"reserved_mbps {link['reserved_mbps']}, retiring_mbps {link['retiring_mbps']}")


run_scenario(run_test)
