"""Reserving a released match again postpones every deletion of rules and meters on its switch.

Switch a carries STEADY_COUNT unchanged reservations, each with traffic. One client releases and
reserves one match about 8 times per second. A second client reserves and releases other matches,
each only once. With --control the first client also uses a new match each time.
"""
import os
import threading
import time

from testbed import Host, require, run_scenario

DURATION_S = 30
STEADY_COUNT = int(os.environ.get("STEADY_COUNT", 2000))


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 5000, 100)])
    switch = testbed.switches["a"]
    sender = Host(switch, 10)
    Host(testbed.switches["b"], 10)
    stopped = threading.Event()
    address = ["10.1.0.0"]
    counts = {"repeated": 0, "other": 0}

    steady_addresses = [f"10.3.{number // 256}.{number % 256}" for number in range(STEADY_COUNT)]
    for steady_address in steady_addresses:
        testbed.install_reservation("steady-" + steady_address, "a", "b", 1, {
            "in_port": 10, "ipv4_destination": steady_address + "/32", "egress_port": 10})

    def send_traffic():
        packet_count = 0
        while not stopped.wait(0.002):
            packet_count += 1
            sender.send_packet(0, address[0])
            sender.send_packet(0, steady_addresses[packet_count % STEADY_COUNT])

    def repeat_match():
        while not stopped.is_set():
            if is_control:
                address[0] = f"10.1.{counts['repeated'] // 256}.{counts['repeated'] % 256}"
            testbed.put_reservation("repeated", "a", "b", 10, {
                "in_port": 10, "ipv4_destination": address[0] + "/32", "egress_port": 10})
            time.sleep(0.08)
            testbed.release_reservation("repeated")
            counts["repeated"] += 1

    def use_new_matches():
        while not stopped.wait(0.05):
            number = counts["other"] = counts["other"] + 1
            source, destination = ("a", "b") if number % 2 else ("b", "a")
            testbed.put_reservation(f"other-{number}", source, destination, 10, {
                "in_port": 10, "ipv4_destination": f"10.2.{number // 256}.{number % 256}/32",
                "egress_port": 10})
            testbed.release_reservation(f"other-{number}")

    threads = [threading.Thread(target=task, daemon=True)
               for task in (send_traffic, repeat_match, use_new_matches)]
    for thread in threads:
        thread.start()
    max_age_s = max_rule_count = max_meter_count = 0
    for second in range(2, DURATION_S + 1, 2):
        time.sleep(2)
        rules = [rule for rule in switch.list_rules() if "nw_dst=10.3." not in rule]
        meters = [rate for rate in switch.list_meters().values() if rate != 1000]
        age_s = max([float(rule.split("duration=")[1].split("s")[0]) for rule in rules], default=0)
        print(f"{second:3} s: the clients have {len(rules)} rules and {len(meters)} meters; "
              f"the oldest rule is {age_s:.1f} s old; problems: {testbed.list_problems()}")
        max_age_s = max(max_age_s, age_s)
        max_rule_count = max(max_rule_count, len(rules))
        max_meter_count = max(max_meter_count, len(meters))
    require(all(thread.is_alive() for thread in threads), "a client failed")
    stopped.set()
    for thread in threads:
        thread.join()
    print(f"cycles: {counts}")
    return max_age_s > 8, (
        "expected: the rules and meters of the 2 clients are deleted about 1 s "
        f"after each release; got: up to {max_rule_count} rules and {max_meter_count} meters, "
        f"the oldest rule {max_age_s:.1f} s old")


run_scenario(run_test)
