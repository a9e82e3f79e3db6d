"""Two reservations of 6,000 Mbit/s to one egress_port of 10,000 Mbit/s show no PORT_TOO_SLOW.

--control reserves 4,000 Mbit/s each, which fit.
"""
import time

from local_cluster import IS_CONTROL, create_topology, run_scenario


def run_test(cluster):
    cluster.start_controllers(create_topology([("a", 1, "b", 1, 10_000, 100), ("a", 2, "b", 2, 10_000, 100)]))
    for index in range(2):
        cluster.require_success("c1", "PUT", f"/v1/reservations/r{index}", {
            "source": "a", "destination": "b", "bandwidth_mbps": 4000 if IS_CONTROL else 6000, "max_delay_us": 1000,
            "match": {"ipv4_destination": f"10.0.0.{index}", "egress_port": 10}})
    time.sleep(3)
    faults = cluster.require_success("c1", "GET", "/v1/reservations/r0")["faults"]
    reasons = [fault["reason"] for fault in faults if fault["port"] == 10]
    expected_reasons = [] if IS_CONTROL else ["PORT_TOO_SLOW"]
    return reasons != expected_reasons, f"expected: the faults {expected_reasons} for port 10; got: {reasons}"


run_scenario(run_test)
