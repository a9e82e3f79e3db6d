"""A reservation clears the drop eligible indicator (DEI) of the inner of two VLAN tags.

With --control the frame crosses the same two switches by plain output rules.
"""

import struct
import time

from harness.openvswitch import Host, start_switch_pair
from harness.reproducer import run_reproducer
from harness.waiting import require_result

INNER_TCI = 0x1000 | 200


def run_scenario(directory, is_control):
    cluster, ingress, egress = start_switch_pair(directory)
    sender, receiver = Host(ingress, 10), Host(egress, 10)
    if is_control:
        ingress.add_flow("ip,in_port=10,actions=output:1")
        egress.add_flow("ip,in_port=1,actions=output:10")
    else:
        cluster.reserve_path("r1", "a", "b", 100, match={"in_port": 10, "egress_port": 10})
    time.sleep(1)
    sender.send_packet(1, tags=[(0x88A8, 100), (0x8100, INNER_TCI)])
    frame = require_result(lambda: receiver.received.get(1), 3, "the frame")
    inner_tci = struct.unpack_from("!H", frame, frame.index(b"\x81\x00", 12) + 2)[0]
    return inner_tci != INNER_TCI, f"expected: inner TCI {INNER_TCI:#06x}; got: {inner_tci:#06x}"


run_reproducer(run_scenario)
