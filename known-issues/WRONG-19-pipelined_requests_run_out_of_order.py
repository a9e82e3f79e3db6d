"""Pipelined HTTP/1.1 writes run concurrently, so a DELETE overtakes the PUT before it on the same connection.

RFC 9112, section 9.3.2, allows parallel processing only if all pipelined requests have safe methods.

--control reads the reply to the PUT before it sends the DELETE.
"""

import re
import socket
import urllib.parse

import client_cluster as harness

TRIAL_COUNT = 20


def read_replies(connection, reply_count):
    data = b""
    while data.count(b"}\n") < reply_count:
        chunk = connection.recv(65_536)
        if not chunk:
            raise harness.SetupError(f"the connection closed after {data}")
        data += chunk
    return re.findall(r"HTTP/1.1 (\d+)", data.decode())


def test(directory):
    cluster = harness.Cluster(directory / "cluster", harness.create_ring())
    address = urllib.parse.urlsplit(cluster.urls["c1"])
    for index in range(TRIAL_COUNT):
        put = (f"PUT /v1/reservations/r{index}?source=s0&destination=s2&bandwidth_mbps=1&max_delay_us=10000 "
               "HTTP/1.1\r\nHost: c1\r\n\r\n").encode()
        delete = f"DELETE /v1/reservations/r{index} HTTP/1.1\r\nHost: c1\r\n\r\n".encode()
        statuses = []
        with socket.create_connection((address.hostname, address.port), timeout=10) as connection:
            for requests in [[put], [delete]] if harness.IS_CONTROL else [[put, delete]]:
                connection.sendall(b"".join(requests))
                statuses += read_replies(connection, len(requests))
    print("statuses of the last PUT and DELETE:", statuses)
    remaining_count = len(cluster.send_request("c1", "GET", "/v1/reservations")[1]["reservations"])
    return (remaining_count > 0, f"no reservation remains after {TRIAL_COUNT} pairs of PUT and DELETE",
            f"{remaining_count} remain")


harness.run_script(test)
