"""Clients on slow links hold all large-reply memory, and other clients' listings get OVERLOADED.

The heap is 768 MiB, so the limit is 96 MiB. Two hosts, with nine connections and one, list 10,000 reservations at 150 KiB/s
per connection. Another client makes small listings. With --control the two hosts read nothing, and so count as stalled.
"""

import asyncio
import collections
import socket
import threading
import time

import routed_cluster as harness

CONNECTION_COUNT = 10


def read_slowly(address, is_control):
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        connection.bind((address, 0))
        connection.connect((harness.get_address(1), 7500))
        connection.sendall(b"GET /v1/reservations?page_size=10000 HTTP/1.1\r\nHost: controller\r\n\r\n")
        try:
            for _ in range(600):
                if not is_control:
                    connection.recv(15 << 10, socket.MSG_WAITALL)
                time.sleep(0.1)
        except OSError as error:
            print(f"the slow reader at {address} got {error!r}")


async def run_scenario(directory, is_control):
    cluster = harness.Cluster(directory, 1, harness.create_topology({"a": "region0", "b": "region0"}, [("a", "b", 100_000, 100)]))
    client = await cluster.start_cluster()
    print(await client.multiplex_calls(1, lambda index: {"reserve": {
        "id": f"customer-reservation-{index}", "source": "a", "destination": "b", "bandwidth_mbps": 1, "max_delay_us": 1000}}, 10_000, 1000))

    def run_reader(index):
        harness.ctypes.CDLL(None).setns(cluster.namespaces[1], harness.CLONE_NEWNET)
        read_slowly(f"127.0.0.{2 + index // 9}", is_control)

    for index in range(CONNECTION_COUNT):
        threading.Thread(target=run_reader, args=(index,), daemon=True).start()
        await asyncio.sleep(0.2)
    await asyncio.sleep(2)
    outcomes, start = collections.Counter(), time.time()
    while time.time() - start < 14:
        results = await asyncio.gather(*(client.call_http(1, "GET", path, request) for path, request in [
            ("/v1/reservations", {"page_size": 10}), ("/v1/links", None), ("/v1/topology", None), ("/v1/inventory", None)]))
        outcomes.update(outcome for outcome, _ in results)
        print(f"after {time.time() - start:.1f} s: {[outcome for outcome, _ in results]}")
        await asyncio.sleep(0.5)
    print(f"expected OK for another client's small listings and topology reads; got {dict(outcomes)}")
    return int(outcomes["OVERLOADED"] > 0)


harness.run_reproducer(run_scenario)
