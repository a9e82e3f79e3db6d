#!/usr/bin/python3 -B
"""A rule with netquorum's cookie that is added again soon after its deletion is not deleted.

Open vSwitch. A saved flow dump brings back the rule of a released reservation, and is loaded again
once the owner has deleted that rule. --control waits 7 s before the second load.
"""
import re
import time

from testbed import Host, count_delivered, require, run_scenario, wait_until

LINKS = [("a", 1, "b", 1, 1000, 100)]


def run_reload(testbed, is_control):
    testbed.start_network(LINKS)
    switch = testbed.switches["a"]
    sender, receiver = Host(switch, 10), Host(testbed.switches["b"], 10)
    testbed.install_reservation("narrow", "a", "b", 10, {"ipv4_destination": "198.51.100.1/32"})
    saved_rule = switch.run_ofctl("dump-flows", "--no-stats").strip()
    drop_rule = re.sub(r"actions=.*", "actions=drop", saved_rule)  # As saved while it was DOWN.
    testbed.release_reservation("narrow")
    testbed.install_reservation("wide", "a", "b", 10, {"ipv4_destination": "198.51.100.0/24", "egress_port": 10})
    time.sleep(2)
    require(count_delivered(sender, receiver, "198.51.100.1") == 20, "no delivery")

    def is_deleted():
        return not any("actions=drop" in rule for rule in switch.list_rules())

    switch.run_ofctl("add-flow", drop_rule)
    require(wait_until(is_deleted, 12), "the first rule was not deleted")
    time.sleep(7 if is_control else 1)
    switch.run_ofctl("add-flow", drop_rule)
    start_time = time.monotonic()
    was_deleted = wait_until(is_deleted, 25)
    elapsed_s = time.monotonic() - start_time
    time.sleep(0.5)
    reservation = testbed.get_reservation("wide")
    return (not was_deleted,
            f"expected the rule to be deleted within 5 s; got {'its deletion' if was_deleted else 'the rule'} after {elapsed_s:.0f} s, "
            f"{count_delivered(sender, receiver, '198.51.100.1')} of 20 packets, state {reservation['state']}, "
            f"faults {reservation.get('faults')} and problems {testbed.list_problems()}")


run_scenario(run_reload)
