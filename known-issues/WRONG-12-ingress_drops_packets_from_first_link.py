"""A match without in_port drops the packets that arrive over the path's first link.

Rules of another writer on b and c forward plain IPv4 to a. The reservation from a to b selects a prefix "from every port".
The packets come from b; with --control they come from c.
"""
import re
import time

import os

from testbed import Host, count_delivered, run_scenario

os.environ.setdefault("NETQUORUM_JAVA_OPTIONS", "-Xmx768m -XX:TieredStopAtLevel=1")


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 1000, 100), ("a", 2, "c", 1, 1000, 100)])
    neighbor, source = testbed.switches["c" if is_control else "b"], testbed.switches["a"]
    sender, receiver = Host(neighbor, 11), Host(testbed.switches["b"], 10)
    neighbor.run_ofctl("add-flow", "priority=100,ip,in_port=11,actions=output:1")
    testbed.install_reservation("r1", "a", "b", 100, {"ipv4_destination": "10.0.0.0/8", "egress_port": 10})
    time.sleep(1)
    delivered_count, reservation = count_delivered(sender, receiver, "10.0.0.1"), testbed.get_reservation("r1")
    if delivered_count < 20:
        rule = next(rule for rule in source.list_rules() if "push_mpls" in rule)
        source.run_ofctl("add-flow", re.sub(r"(meter:\d+,)", r"\1load:0->NXM_OF_IN_PORT[],", rule[rule.index("priority="):]))
        time.sleep(0.5)
        print("with load:0->in_port added to the same rule by hand:", count_delivered(sender, receiver, "10.0.0.1"), "of 20")
    return delivered_count < 20, (f"expected: 20 of 20 packets delivered; got: {delivered_count}, with the state "
                                  f"{reservation['state']} and the faults {reservation['faults']}")


run_scenario(run_test)
