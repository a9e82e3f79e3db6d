"""The repair of an altered ingress rule deletes another writer's meter, and with it their rules.

Another writer adds meter 5 and ARP rules that use it, and then runs a non-strict mod-flows on
port 10, which also alters the ingress rule of a reservation. With --control that command names
no meter, so the ingress rule is altered and repaired without it.
"""
import time

from testbed import Host, require, run_scenario, wait_until


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 1000, 100)])
    switch = testbed.switches["a"]
    for port in (10, 11, 12):
        Host(switch, port)
    testbed.install_reservation("r1", "a", "b", 100, {"in_port": 10})
    switch.run_ofctl("add-meter", "meter=5,pktps,bands=type=drop,rate=100")
    for port in (11, 12):
        switch.run_ofctl("add-flow",
                         f"cookie=0x77,priority=100,arp,in_port={port},actions=meter:5,local")
    switch.run_ofctl("add-flow", "cookie=0x77,priority=100,arp,in_port=10,actions=drop")
    switch.run_ofctl("mod-flows", "in_port=10,actions=" + ("local" if is_control else "meter:5,local"))

    def count_foreign_rules():
        return sum("cookie=0x77," in rule for rule in switch.list_rules())

    require(count_foreign_rules() == 3, "the foreign rules were not added")
    require(wait_until(lambda: any("push_mpls" in rule for rule in switch.list_rules()), 130, 0.5),
            "the ingress rule was not repaired")
    time.sleep(3)
    has_meter, rule_count = 5 in switch.list_meters(), count_foreign_rules()
    print("problems:", testbed.list_problems())
    return not has_meter or rule_count != 3, (
        "expected: foreign meter 5 and 3 foreign rules remain; got: meter 5 "
        f"{'remains' if has_meter else 'was deleted'}, and {rule_count} foreign rules remain")


run_scenario(run_test)
