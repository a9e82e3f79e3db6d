"""With a full table at the source, a committed reservation's packets go to another customer.

Customer 1 has all of port 10, to b. Customer 2 then reserves VLAN 7 of that port, to c. With --control the table has one
free entry.
"""
import time

import os

from testbed import Host, run_scenario

os.environ.setdefault("NETQUORUM_JAVA_OPTIONS", "-Xmx768m -XX:TieredStopAtLevel=1")


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 1000, 100), ("a", 2, "c", 1, 1000, 100)])
    sender, wide_receiver, narrow_receiver = (Host(testbed.switches[name], 10) for name in "abc")
    testbed.install_reservation("wide", "a", "b", 100, {"in_port": 10, "egress_port": 10})
    testbed.switches["a"].set_flow_limit(2 if is_control else 1)
    reply = testbed.put_reservation("narrow", "a", "c", 100, {"in_port": 10, "vlan": 7, "egress_port": 10})
    print("reserve:", reply.get("state", reply), reply.get("faults"))
    time.sleep(10)
    if not is_control:
        reply = testbed.put_reservation("second", "a", "c", 100, {"in_port": 10, "vlan": 8, "egress_port": 10})
        print("a further reserve, while the refusal is known:", reply.get("state", reply))
    for sequence in range(50):
        sender.send_packet(sequence, "10.0.0.1", tags=[(0x8100, 7)])
        time.sleep(0.01)
    time.sleep(0.5)
    state = testbed.get_reservation("narrow").get("state")
    return state is not None and len(wide_receiver.received) > 0, (
        f"expected: 0 of 50 packets of VLAN 7 at the wider reservation's destination; got: {len(wide_receiver.received)}, and "
        f"{len(narrow_receiver.received)} at their own, with the state {state}")


run_scenario(run_test)
