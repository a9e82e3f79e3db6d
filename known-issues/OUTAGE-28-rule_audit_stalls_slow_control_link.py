"""The periodic rule listing makes a healthy switch stale and "unreachable" on a slow management link.

The ingress has 10,000 reservations, and its management link sends 4 Mbit/s. One client reads the topology,
one reads a reservation and one resizes it. There is no fault. With --control the switch has 100 reservations.
"""
import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from testbed import run_scenario

OBSERVATION_S = 130  # The rule audit has a period of 120 s; the first one starts after about 60 s.
LINK_RATE = "4mbit"


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 10000, 100), ("a", 2, "b", 2, 10000, 100)])
    with ThreadPoolExecutor(64) as executor:
        list(executor.map(lambda index: testbed.install_reservation(
            f"r{index}", "a", "b", 1, {"ipv4_destination": f"10.0.{index >> 8}.{index & 255}"}),
            range(100 if is_control else 10_000)))
    testbed.install_reservation("probe", "a", "b", 100)
    testbed.switches["a"].run_inside("tc", "qdisc", "add", "dev", "control", "root", "tbf", "rate", LINK_RATE,
                                     "burst", "16k", "latency", "50ms")
    testbed.wait_until_healthy()
    events, start_time = collections.defaultdict(list), time.monotonic()

    def record_event(name):
        events[name].append(round(time.monotonic() - start_time, 1))

    def read_topology():
        status, reply = testbed.call_api("GET", "/v1/topology")
        if status != 200:
            record_event(f"topology {reply['reason']}")

    def read_faults():
        for fault in testbed.get_reservation("r0").get("faults", []):
            record_event(f"fault {fault['reason']}")

    def resize_probe():
        reply = testbed.resize_reservation("probe", 100 + int(time.monotonic() - start_time))
        if reply.get("state") != "INSTALLED":
            record_event(f"resize {reply.get('state') or reply['reason']}")

    def repeat_call(function):
        while True:
            try:
                function()
            except OSError:
                return
            time.sleep(0.2)

    for function in (read_topology, read_faults, resize_probe):
        threading.Thread(target=repeat_call, args=(function,), daemon=True).start()
    while time.monotonic() - start_time < OBSERVATION_S and "fault SWITCH_UNREACHABLE" not in events:
        time.sleep(0.1)
    print("problems:", testbed.list_problems())
    time.sleep(6)
    return "fault SWITCH_UNREACHABLE" in events and "topology STALE_VIEW" in events, (
        f"expected: no refusal and no fault on a healthy network; got, with times in seconds: {dict(events)}")


run_scenario(run_test)
