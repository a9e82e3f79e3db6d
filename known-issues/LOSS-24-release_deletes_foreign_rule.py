#!/usr/bin/python3 -B
"""A release deletes another writer's rule that uses the reservation's meter, although the owner has listed that rule.

Open vSwitch. An operator polices a customer's IPv6 packets with the meter of its reservation.
--control adds the same rule without the meter.
"""
import time

from testbed import Host, require, run_scenario

LINKS = [("a", 1, "b", 1, 1000, 100)]


def run_release(testbed, is_control):
    testbed.start_network(LINKS)
    switch = testbed.switches["a"]
    Host(switch, 10)
    testbed.install_reservation("r1", "a", "b", 100, {"ipv4_destination": "198.51.100.1/32"})
    meter_id, = switch.list_meters()
    meter_action = "" if is_control else f"meter:{meter_id},"
    switch.run_ofctl("add-flow", f"cookie=0x77,priority=100,in_port=10,ipv6,actions={meter_action}output:1")
    time.sleep(12)  # The owner lists the foreign rules within 5 s of a changed count.
    require(testbed.release_reservation("r1").get("confirmed"), "the release is unconfirmed")
    time.sleep(4)
    rule_count = sum("cookie=0x77," in rule for rule in switch.list_rules())
    return rule_count != 1, f"expected 1 rule with cookie 0x77 after the release; got {rule_count}, and the meters {switch.list_meters()}"


run_scenario(run_release)
