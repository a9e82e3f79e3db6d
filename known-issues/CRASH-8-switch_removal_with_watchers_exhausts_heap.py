"""Removing a switch with many reservations exhausts the heap of a controller that has many watchers.

One controller has WATCHER_COUNT watchers, which read 200 kB/s each. The operator removes a switch with
release_reservations. The controller exits, or ends watches with NO_QUORUM during its full collections.
--control releases the same reservations by id first.
"""

import collections
import os
import time

from stress_cluster import (IS_CONTROL, MESSAGES, CallStream, SetupError, create_reserve, create_ring, grpc,
                            log_message, run_script, start_thread, wait_until)

HEAP = os.environ.get("HEAP", "256m")
WATCHER_COUNT = int(os.environ.get("WATCHER_COUNT", 80))
RESERVATION_COUNT = int(os.environ.get("RESERVATION_COUNT", 23_000))


def run_scenario(cluster):
    cluster.start(create_ring(10), HEAP)
    stream = CallStream(cluster, "c1")
    ids = [f"{index:08x}-0000-4000-8000-000000000000" for index in range(RESERVATION_COUNT)]
    outcomes = stream.run_calls([create_reserve(name, "s0", "s1") for name in ids])
    if outcomes["OK"] != RESERVATION_COUNT:
        raise SetupError(f"the reserves returned {dict(outcomes)}")
    time.sleep(1)
    target = cluster.find_follower()
    request = MESSAGES["WatchReservationsRequest"](resume_index=cluster.get_status(target)["applied_index"])
    counts = collections.Counter()

    def read_watch():
        # Without the bandwidth probe, the client library buffers little.
        channel = cluster.open_channel(target, ("grpc.http2.bdp_probe", 0))
        start_watch = channel.unary_stream("/netquorum.v1.ReservationService/WatchReservations")
        try:
            for index, message in enumerate(start_watch(request.SerializeToString(), timeout=300)):
                counts["started"] += index == 0
                time.sleep(len(message) / 200_000)
        except grpc.RpcError as error:
            counts[dict(error.trailing_metadata() or ()).get("netquorum-reason", error.code().name)] += 1

    for _ in range(WATCHER_COUNT):
        start_thread(read_watch)
    if not wait_until(lambda: counts["started"] == WATCHER_COUNT, 40):
        raise SetupError(f"the watches did not start: {dict(counts)}")
    if IS_CONTROL:
        stream.run_calls([{"release": {"id": name}} for name in ids])
    status, _ = cluster.send_request("c1", "DELETE", "/v1/switches/s1?release_reservations=true")
    log_message(f"the removal of s1 returned {status}")
    wait_until(cluster.list_exited, 25)
    exited = cluster.list_exited()
    return bool(exited or counts["NO_QUORUM"]), (
        f"expected no exit, and no NO_QUORUM for {WATCHER_COUNT} watchers; got {dict(counts)}, exited: {exited}")


run_script(run_scenario)
