#!/usr/bin/python3 -B
"""One added foreign rule makes a healthy switch stale: foreign rules are listed at once, although their cookies all differ.

Open vSwitch with 10,000 foreign rules and a control link of 4 Mbit/s. --control adds no further rule.
"""
import time

from testbed import require, run_scenario

LINKS = [("a", 1, "b", 1, 1000, 100)]
RULE_COUNT = 10000


def run_listing(testbed, is_control):
    testbed.start_network(LINKS)
    switch = testbed.switches["a"]
    testbed.install_reservation("r1", "a", "b", 10, {"ipv4_destination": "198.51.100.1/32"})
    switch.run_ofctl("add-flows", "-", input_text="".join(
        f"cookie={index + 1},priority=100,ip,nw_dst=10.1.{index // 256}.{index % 256},actions=output:1\n"
        for index in range(RULE_COUNT)))
    time.sleep(11)  # The owner lists them over the unrestricted link.
    switch.run_inside("tc", "qdisc", "add", "dev", "control", "root", "tbf", "rate", "4mbit", "burst", "16kb", "latency", "50ms")
    testbed.wait_until_healthy()
    if not is_control:
        switch.run_ofctl("add-flow", "cookie=20000,priority=100,ip,nw_dst=10.2.0.1,actions=output:1")
    stale_times = []
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        status, reply = testbed.call_api("GET", "/v1/topology?partial=true")
        require(status == 200, f"the read returned {reply}")
        if [link["state"] for link in reply["links"]] != ["UP"]:
            stale_times.append(time.monotonic())
        time.sleep(0.05)
    stale_s = stale_times[-1] - stale_times[0] if stale_times else 0
    return stale_s > 0.5, f"expected a fresh link in every read; got {len(stale_times)} reads without it, over {stale_s:.1f} s"


run_scenario(run_listing)
