"""Rules with netquorum's cookie that an operator adds are never deleted or reported.

The operator saves the ingress table with dump-flows while the reservation "narrow" is DOWN, so the dump has
its drop rule. After the release of "narrow", the operator loads the dump with add-flows. With --control the
dump is taken after the release.
"""
import time

from testbed import Host, count_delivered, require, run_scenario, wait_until

OBSERVATION_S = 130  # The rule audit has a period of 120 s.
PROBE_ADDRESS = "10.1.0.1"


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 1000, 100), ("a", 2, "c", 1, 1000, 100)])
    ingress = testbed.switches["a"]
    sender, receiver = Host(ingress, 10), Host(testbed.switches["b"], 10)
    testbed.install_reservation("wide", "a", "b", 100, {"ipv4_destination": "10.0.0.0/8", "egress_port": 10})
    testbed.install_reservation("narrow", "a", "c", 100, {"ipv4_destination": "10.1.0.0/16"})
    ingress.set_port_state(2, "down")
    require(wait_until(lambda: any("actions=drop" in rule for rule in ingress.list_rules()), 10), "no drop rule")
    dump = ingress.run_ofctl("dump-flows", "--no-stats")
    require(testbed.release_reservation("narrow").get("confirmed"), "the release was not confirmed")
    ingress.set_port_state(2, "up")
    time.sleep(3)
    require(count_delivered(sender, receiver, PROBE_ADDRESS) == 20, "no delivery after the release")
    if is_control:
        dump = ingress.run_ofctl("dump-flows", "--no-stats")
    ingress.run_ofctl("add-flows", "-", input_text=dump)
    start_time = time.monotonic()
    time.sleep(1)
    wait_until(lambda: count_delivered(sender, receiver, PROBE_ADDRESS) == 20, OBSERVATION_S, 2)
    delivered_count, reservation = count_delivered(sender, receiver, PROBE_ADDRESS), testbed.get_reservation("wide")
    print(*ingress.list_rules(), sep="\n")
    return delivered_count == 0, (
        f"expected: the released reservation's rule is deleted or reported within 120 s; got: {delivered_count} of 20 "
        f"packets after {time.monotonic() - start_time:.0f} s, state {reservation['state']}, "
        f"faults {reservation['faults']}, problems {testbed.list_problems()}")


run_scenario(run_test)
