"""A reservation that is resized repeatedly is never restored, and stays on a dead link beside a free detour.

Three reservations are each resized every 50 ms with wait_for COMMITTED. Their link then fails. The one that the distant
controller must restore stays on the dead link. --control sends the same requests with an unchanged bandwidth.
"""

import itertools
import threading
import time

from local_cluster import IS_CONTROL, create_topology, run_scenario

WAN = {"regions": ["r0", "r1", "r2"], "round_trip_ms": [[0, 20, 90], [20, 0, 90], [90, 90, 0]]}
IDS = ["r0", "r1", "r2"]
PERIOD_SECONDS = 0.05
OBSERVATION_SECONDS = 20


def resize_repeatedly(cluster, controller_id, reservation_id, stop_event):
    connection = cluster.open_connection(controller_id)
    for bandwidth_mbps in itertools.islice(itertools.cycle([100] if IS_CONTROL else [200, 100]), 1000):
        start = time.monotonic()
        connection.send_request("PATCH", f"/v1/reservations/{reservation_id}",
                                {"bandwidth_mbps": bandwidth_mbps, "wait_for": "COMMITTED"})
        if stop_event.wait(max(0, start + PERIOD_SECONDS - time.monotonic())):
            return


def run_test(cluster):
    cluster.start_controllers(create_topology(
        [("a", 1, "b", 1, 1000, 100), ("a", 2, "c", 1, 1000, 100), ("c", 2, "b", 2, 1000, 100)],
        {"a": "r0", "b": "r1", "c": "r2"}), wan=WAN)
    leader = cluster.wait_for_leader_outside("r2")
    for reservation_id in IDS:
        cluster.require_success(leader, "PUT", f"/v1/reservations/{reservation_id}", {
            "source": "a", "destination": "b", "bandwidth_mbps": 100, "max_delay_us": 1000})
    stop_event = threading.Event()
    for reservation_id in IDS:
        threading.Thread(target=resize_repeatedly, args=(cluster, leader, reservation_id, stop_event), daemon=True).start()
    time.sleep(3)

    cluster.run_command("local", "network", "down", "a", "1")
    start = time.monotonic()
    unrestored = list(IDS)
    while unrestored and time.monotonic() - start < OBSERVATION_SECONDS:
        time.sleep(1)
        for reservation_id in list(unrestored):
            if cluster.require_success(leader, "GET", f"/v1/reservations/{reservation_id}")["delay_us"] == 200:
                print(f"{reservation_id} is on the detour after at most {time.monotonic() - start:.1f} s")
                unrestored.remove(reservation_id)
    for reservation_id in unrestored:
        print(cluster.require_success(leader, "GET", f"/v1/reservations/{reservation_id}"))
        print("trace:", cluster.run_command("trace", reservation_id, check=False).stdout.strip())
    for controller_id in cluster.get_controllers():
        metrics = cluster.send_request(controller_id, "GET", "/metrics")[1]["text"].splitlines()
        print(controller_id, [line for line in metrics if 'restore_attempts_total{result="outdated"' in line])
    stop_event.set()
    return bool(unrestored), (f"expected: all reservations move to the free detour; got: {unrestored or 'none'} "
                              f"still on the dead link after {OBSERVATION_SECONDS} s")


run_scenario(run_test)
