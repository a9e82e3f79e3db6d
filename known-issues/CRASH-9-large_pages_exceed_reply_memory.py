"""Concurrent listings of reservations with long paths make a controller exit with OutOfMemoryError.

READER_COUNT clients each get the first page, of the default size, and read it at 1 MB/s. --control uses
paths of 5 hops and pages of 10,000, which have about the same size.
"""

import collections
import http.client
import os
import socket
import time

from stress_cluster import (IS_CONTROL, CallStream, SetupError, create_reserve, create_ring, log_message, run_script,
                            start_thread, wait_until)

HEAP = os.environ.get("HEAP", "256m")
HOP_COUNT = int(os.environ.get("HOP_COUNT", 50))
SWITCH_ID_BYTES = int(os.environ.get("SWITCH_ID_BYTES", 60))
READER_COUNT = int(os.environ.get("READER_COUNT", 30))
PAGE_SIZE = int(os.environ.get("PAGE_SIZE", 1000))


def run_scenario(cluster):
    topology = create_ring(2 * HOP_COUNT + 1, f"s{{:0{SWITCH_ID_BYTES - 1}}}")
    cluster.start(topology, HEAP)
    switch_ids = [node["id"] for node in topology["nodes"]]
    hop_count, count, page_size = (5, 7000, 10_000) if IS_CONTROL else (HOP_COUNT, 2000, PAGE_SIZE)
    outcomes = CallStream(cluster, "c1").run_calls(
        [create_reserve(f"r{index}", switch_ids[0], switch_ids[hop_count]) for index in range(count)], 100)
    if outcomes["OK"] != count:
        raise SetupError(f"the reserves returned {dict(outcomes)}")
    target = cluster.find_follower()
    results = collections.Counter()

    def read_page():
        connection = http.client.HTTPConnection("127.0.0.1", cluster.get_port(target), timeout=40)
        try:
            connection.connect()
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 200_000)
            connection.request("GET", f"/v1/reservations?page_size={page_size}")
            response = connection.getresponse()
            size_mb = round(response.length / 1e6, 1)
            while response.read(100_000):
                time.sleep(0.1)
            results[f"{response.status} with {size_mb} MB"] += 1
        except (OSError, http.client.HTTPException) as error:
            results[type(error).__name__] += 1

    read_page()
    log_message(f"one reader: {dict(results)}")
    for thread in [start_thread(read_page) for _ in range(READER_COUNT)]:
        thread.join()
    wait_until(cluster.list_exited, 3)
    exited = cluster.list_exited()
    return bool(exited), f"expected 200 or 429, and no exit; got {dict(results)}, exited: {exited}"


run_script(run_scenario)
