"""A reservation is INSTALLED without a fault on a clone of its source switch, and delivers nothing.

A copy of switch a, with its dpid and hardware addresses, replaces it at the owner for a moment. Both then stay connected
to all controllers. With --control their hardware addresses differ.
"""
import time

from testbed import OPENFLOW_PORT, Host, Switch, count_delivered, run_scenario


def start_clone(testbed, is_control):
    original, clone = testbed.switches["a"], Switch(testbed, "z", 9)
    clone.run_vsctl("set", "bridge", "br0", f"other-config:datapath-id={original.dpid:016x}")
    for port in (1, 2, 10):
        Host(clone, port)
    if not is_control:
        def get_address(interface):
            return original.run_vsctl("get", "interface", interface, "mac_in_use").strip().strip('"')
        clone.run_vsctl("set", "bridge", "br0", f"other-config:hwaddr={get_address('br0')}")
        for port in (1, 2, 10):
            clone.run_inside("ip", "link", "set", "dev", f"port{port}", "address", get_address(f"port{port}"))
    time.sleep(1)
    original.run_vsctl("set-controller", "br0", "tcp:127.0.0.1:1")
    time.sleep(1)
    clone.connect_controllers(OPENFLOW_PORT)
    time.sleep(3)
    original.connect_controllers(OPENFLOW_PORT)
    time.sleep(8)
    return clone


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 1000, 200), ("a", 2, "b", 2, 1000, 100)])
    sender, receiver = Host(testbed.switches["a"], 10), Host(testbed.switches["b"], 10)
    print("owner:", testbed.call_api("GET", "/v1/switches/a/owner")[1])
    clone = start_clone(testbed, is_control)
    for attempt in range(2):
        reservation_id = f"r{attempt}"
        reply = testbed.put_reservation(reservation_id, "a", "b", 100, {
            "in_port": 10, "ipv4_destination": f"10.0.0.{attempt}/32", "egress_port": 10})
        time.sleep(3)
        delivered_count, reservation = count_delivered(sender, receiver, f"10.0.0.{attempt}"), testbed.get_reservation(reservation_id)
        print("owner:", testbed.call_api("GET", "/v1/switches/a/owner")[1], "path:", reservation.get("path"))
        if not delivered_count:
            break
        clone.run_appctl("bridge/reconnect", "br0")
        time.sleep(6)
    print(f"rules: {len(testbed.switches['a'].list_rules())} on the original, {len(clone.list_rules())} on the copy")
    return reservation.get("state") == "INSTALLED" and not reservation["faults"] and not delivered_count, (
        f"expected: delivery, a fault or a refusal; got: {reservation.get('state', reply.get('reason'))}, faults {reservation.get('faults')}, "
        f"{delivered_count} of 20 packets delivered, problems {testbed.list_problems()}")


run_scenario(run_test)
