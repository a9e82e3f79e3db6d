"""Steady reserves of narrow matches prevent the ingress rule of a wider match from being written.

The switches have a round trip of 80 ms. An application reserves 50 distinct /32 matches per second
inside 10.0.0.0/16. With --control they are in 10.1.0.0/16.

Default: no fault. 10.0.0.0/8 is installed to port 10, and 10.0.0.0/16 is then reserved to port 11.
--restart: both are INSTALLED first, and the ingress switch restarts.
"""
import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from testbed import Host, count_delivered, require, run_scenario, wait_until

RESERVES_PER_SECOND = 50
OBSERVATION_S = 25
PROBE_ADDRESS = "10.0.250.1"
RESTARTS_SWITCH = "--restart" in sys.argv


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 10000, 100)], round_trip_ms=80)
    ingress, egress = testbed.switches["a"], testbed.switches["b"]
    sender, other_receiver, receiver = Host(ingress, 10), Host(egress, 10), Host(egress, 11)
    match = {"ipv4_destination": "10.0.0.0/16", "egress_port": 11}
    testbed.install_reservation("other", "a", "b", 100, {"ipv4_destination": "10.0.0.0/8", "egress_port": 10})
    if RESTARTS_SWITCH:
        testbed.install_reservation("wide", "a", "b", 100, match)
        require(wait_until(lambda: count_delivered(sender, receiver, PROBE_ADDRESS) == 20, 5), "no initial delivery")
    installed_indexes, stop_event = [], threading.Event()

    def reserve_address(index):
        address = f"10.{int(is_control)}.{index >> 8}.{index & 255}"
        reply = testbed.put_reservation(f"n{index}", "a", "b", 1, {"ipv4_destination": address, "egress_port": 11})
        if reply.get("state") == "INSTALLED":
            installed_indexes.append(index)

    def send_reserves():
        with ThreadPoolExecutor(128) as executor:
            for index in itertools.count(1):
                if stop_event.wait(1 / RESERVES_PER_SECOND):
                    return
                executor.submit(reserve_address, index)

    threading.Thread(target=send_reserves, daemon=True).start()
    time.sleep(3)
    start_time, first_count = time.monotonic(), len(installed_indexes)
    if RESTARTS_SWITCH:
        ingress.kill_daemon()
        ingress.start_daemon()
    else:
        reply = testbed.put_reservation("wide", "a", "b", 100, match)
        require("state" in reply, f"the reserve returned {reply}")
    is_delivered = wait_until(lambda: count_delivered(sender, receiver, PROBE_ADDRESS) == 20, OBSERVATION_S)
    elapsed_s = time.monotonic() - start_time
    misdelivered_count = count_delivered(sender, other_receiver, PROBE_ADDRESS)
    reservation, installed_count = testbed.get_reservation("wide"), len(installed_indexes) - first_count
    print("problems:", testbed.list_problems())
    print("rule:", [rule for rule in ingress.list_rules() if "10.0.0.0/16" in rule])
    stop_event.set()
    time.sleep(1)
    print("delivered 1 s after the last reserve:", count_delivered(sender, receiver, PROBE_ADDRESS), "of 20")
    return not is_delivered, (
        f"expected: 10.0.0.0/16 is delivered; got: {'delivery' if is_delivered else 'no delivery'} after "
        f"{elapsed_s:.1f} s, {misdelivered_count} of 20 packets at the other customer's port, state "
        f"{reservation['state']}, faults {reservation['faults']}, while {installed_count} narrow reserves were INSTALLED")


run_scenario(run_test)
