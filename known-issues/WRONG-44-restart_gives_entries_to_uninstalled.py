#!/usr/bin/python3 -B
"""After a restart of a switch with a full table, rules that were never installed take the entries of INSTALLED ingress rules.

Open vSwitch. The table of switch a holds exactly its three confirmed ingress rules, and refuses the
egress rule of a fourth reservation. --control releases that reservation before the restart.
"""
import time

from testbed import Host, count_delivered, require, run_scenario, wait_until

LINKS = [("a", 1, "b", 1, 1000, 100)]
INSTALLED_COUNT = 3


def run_restart(testbed, is_control):
    testbed.start_network(LINKS)
    switch = testbed.switches["a"]
    sender, receiver = Host(switch, 10), Host(testbed.switches["b"], 10)
    for each in testbed.switches.values():  # The link stays up during the restart.
        each.run_vsctl("set", "interface", "port1", "bfd:enable=false")
    switch.set_flow_limit(INSTALLED_COUNT)
    time.sleep(3)
    for index in range(INSTALLED_COUNT):
        testbed.install_reservation(f"r{index}", "a", "b", 10, {"ipv4_destination": f"198.51.100.{index}/32", "egress_port": 10})
    refused = testbed.put_reservation("late", "b", "a", 10, {"ipv4_destination": "203.0.113.1/32", "egress_port": 10})
    require(refused.get("state") == "COMMITTED", f"the fourth reserve returned {refused}")
    if is_control:
        testbed.release_reservation("late")

    def list_delivered_counts():
        return [count_delivered(sender, receiver, f"198.51.100.{index}") for index in range(INSTALLED_COUNT)]

    require(list_delivered_counts() == [20] * INSTALLED_COUNT, "no delivery before the restart")
    switch.kill_daemon()
    switch.start_daemon()
    time.sleep(3)
    require(wait_until(switch.list_rules, 20), "the switch got no rules")
    time.sleep(15)
    counts = list_delivered_counts()
    states = {}
    for name in [f"r{index}" for index in range(INSTALLED_COUNT)] + ["late"]:
        reservation = testbed.get_reservation(name)
        states[name] = (reservation.get("state"), [fault["reason"] for fault in reservation.get("faults", [])])
    return (counts != [20] * INSTALLED_COUNT,
            f"expected 20 packets for each of the {INSTALLED_COUNT} reservations that were INSTALLED; got {counts} and {states}")


run_scenario(run_restart)
