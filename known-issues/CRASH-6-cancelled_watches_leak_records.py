"""A watch that is cancelled during its transfer of the full state leaks one version of every record.

A writer resizes a constant set of reservations. Each of WATCHER_COUNT clients repeatedly starts a watch,
reads the first message, and disconnects after WATCH_SECONDS. With --control it reads the rest of the
transfer just before it disconnects.
"""

import os
import time

from stress_cluster import (IS_CONTROL, MESSAGES, CallStream, SetupError, create_reserve, create_ring, grpc,
                            log_message, run_script, start_thread, wait_until)

HEAP = os.environ.get("HEAP", "256m")
RESERVATION_COUNT = int(os.environ.get("RESERVATION_COUNT", 10_000))
WATCHER_COUNT = int(os.environ.get("WATCHER_COUNT", 5))
WATCH_SECONDS = float(os.environ.get("WATCH_SECONDS", 4))
DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 150))
BATCH_SIZE = 1000


def run_scenario(cluster):
    cluster.start(create_ring(30), HEAP)
    ids = [f"{index:0120}" for index in range(RESERVATION_COUNT)]
    target = cluster.find_follower()
    other = next(name for name in cluster.ids if name not in (target, cluster.get_status("c1")["leader"]))
    outcomes = CallStream(cluster, other).run_calls(
        [create_reserve(name, f"s{index % 30}", f"s{(index + 5) % 30}") for index, name in enumerate(ids)])
    if outcomes["OK"] != RESERVATION_COUNT:
        raise SetupError(f"the reserves returned {dict(outcomes)}")
    deadline = time.monotonic() + DURATION_SECONDS
    write_counts, watch_counts = [0, 0], [0] * WATCHER_COUNT

    def resize_reservations(writer_index):
        stream = CallStream(cluster, other)
        batches = [stream.encode_batch([{"resize": {"id": name, "bandwidth_mbps": bandwidth_mbps}}
                                        for name in ids[start:start + BATCH_SIZE]])
                   for bandwidth_mbps in (100, 1)
                   for start in range(writer_index * BATCH_SIZE, RESERVATION_COUNT, 2 * BATCH_SIZE)]
        try:
            while time.monotonic() < deadline:
                for batch in batches:
                    stream.send_batch(batch)
                    write_counts[writer_index] += stream.read_outcomes(BATCH_SIZE).count("OK")
        except grpc.RpcError:
            pass

    def repeat_watches(watcher_index):
        time.sleep(watcher_index * WATCH_SECONDS / WATCHER_COUNT)
        while time.monotonic() < deadline:
            # Without the bandwidth probe, the client library does not buffer the whole transfer.
            with cluster.open_channel(target, ("grpc.http2.bdp_probe", 0)) as channel:
                messages = channel.unary_stream("/netquorum.v1.ReservationService/WatchReservations")(b"", timeout=40)
                try:
                    next(messages)
                    time.sleep(WATCH_SECONDS)
                    while IS_CONTROL and not MESSAGES["ReservationEvents"].FromString(next(messages)).resume_index:
                        pass
                except grpc.RpcError:
                    time.sleep(1)
                messages.cancel()
            watch_counts[watcher_index] += 1

    for index in range(2):
        start_thread(resize_reservations, index)
    for index in range(WATCHER_COUNT):
        start_thread(repeat_watches, index)
    while time.monotonic() < deadline and not wait_until(cluster.list_exited, 10):
        log_message(f"{sum(watch_counts)} watches, {sum(write_counts)} writes; heap after collection: watched "
                    f"follower {cluster.get_heap_mib(target, 10)} MiB, other {cluster.get_heap_mib(other, 10)} MiB")
    exited = cluster.list_exited()
    target_mib, other_mib = cluster.get_heap_mib(target, 30), cluster.get_heap_mib(other, 30)
    return target in exited or target_mib > other_mib + 70, (
        f"expected similar heaps and no exit after {sum(watch_counts)} closed watches and {sum(write_counts)} "
        f"writes; got {target_mib} MiB on the watched {target} and {other_mib} MiB on {other}, exited: {exited}")


run_script(run_scenario)
