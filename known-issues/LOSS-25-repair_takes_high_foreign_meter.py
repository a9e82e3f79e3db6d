#!/usr/bin/python3 -B
"""Another writer's meter in a foreign format is overwritten, and then deleted, after that writer attached it to an ingress rule.

Open vSwitch. An operator throttles one reservation with meter 500, which counts packets. --control attaches no meter.
"""
import re
import time

from testbed import Host, require, run_scenario

LINKS = [("a", 1, "b", 1, 1000, 100)]


def run_repair(testbed, is_control):
    testbed.start_network(LINKS)
    switch = testbed.switches["a"]
    Host(switch, 10)
    testbed.install_reservation("r1", "a", "b", 100, {"ipv4_destination": "198.51.100.1/32"})
    switch.run_ofctl("add-meter", "meter=500,pktps,band=type=drop,rate=250")
    if not is_control:
        rule = require([line for line in switch.run_ofctl("dump-flows", "--no-stats").splitlines() if "meter:" in line], "no rule")[0]
        switch.run_ofctl("add-flow", re.sub(r"meter:\d+", "meter:500", rule.strip()))
    # A takeover lists the rules at once, as the periodic listing does within 2 minutes.
    owner = int(testbed.call_api("GET", "/v1/switches/a/owner")[1]["controller"][1:]) - 1
    testbed.controllers[owner].terminate()
    testbed.controllers[owner].wait()
    time.sleep(8)
    repaired = switch.list_meters()
    testbed.release_reservation("r1", (owner + 1) % 3)
    time.sleep(4)
    released = switch.list_meters()
    return (repaired.get(500) != 250 or released.get(500) != 250,
            f"expected meter 500 to keep the rate 250; got the meters {repaired} after the takeover, and {released} after the release")


run_scenario(run_repair)
