"""A reservation clears the drop eligible indicator (DEI) of the inner of two VLAN tags.

With --control the frame crosses the same two switches by plain output rules.
"""
import struct
import time

from testbed import Host, require, run_scenario, wait_until

INNER_TCI = 0x1000 | 200


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 1000, 100)])
    sender, receiver = Host(testbed.switches["a"], 10), Host(testbed.switches["b"], 10)
    if is_control:
        testbed.switches["a"].run_ofctl("add-flow", "ip,in_port=10,actions=output:1")
        testbed.switches["b"].run_ofctl("add-flow", "ip,in_port=1,actions=output:10")
    else:
        testbed.install_reservation("r1", "a", "b", 100, {"in_port": 10, "egress_port": 10})
    time.sleep(1)
    sender.send_packet(1, "10.0.0.1", tags=[(0x88a8, 100), (0x8100, INNER_TCI)])
    frame = require(wait_until(lambda: receiver.received.get(1), 3), "the frame was lost")
    inner_tci = struct.unpack_from("!H", frame, frame.index(b"\x81\x00", 12) + 2)[0]
    return inner_tci != INNER_TCI, f"expected: inner TCI {INNER_TCI:#06x}; got: {inner_tci:#06x}"


run_scenario(run_test)
