"""Reservations stay above max_delay_us, beside a free detour, while one controller is alive but not ready.

One drained follower, which owns no switch, loses its connection to the leader. The operator then raises the
delay_us of one link at a time. Each link carries 20 reservations. --control kills that follower instead, and
--hung-disk blocks its syncs with the audit's preloaded library.
"""

import collections
import sys
import time

from view_harness import IS_CONTROL, SetupError, create_topology, run_scenario

PAIR_COUNT = 8


def check_restoration(cluster):
    switches = {f"{end}{index}": "east" for index in range(PAIR_COUNT) for end in "ab"}
    topology = create_topology(switches, [(f"a{index}", f"b{index}", delay_us)
                                          for index in range(PAIR_COUNT) for delay_us in (100, 200)])
    has_hung_disk = "--hung-disk" in sys.argv
    if has_hung_disk:
        sys.path.append("audit")
        import process_faults
        fault_table, environment = process_faults.create_fault_table(cluster.directory)
        cluster.environment = {**environment, **cluster.environment}
    cluster.start_controllers(["east", "central", "west"])
    cluster.run_launcher("drain", "c3", "--url", cluster.get_url("c1"))
    cluster.load_inventory(topology)
    cluster.start_emulator(topology)
    cluster.wait_until_fresh()
    for index in range(20 * PAIR_COUNT):
        outcome, reply = cluster.reserve_path("c1", f"r{index}", f"a{index // 20}", f"b{index // 20}", max_delay_us=500)
        if outcome != "OK":
            raise SetupError(f"a reserve got {reply}")
    if IS_CONTROL:
        cluster.kill_process("c3")
    elif has_hung_disk:
        fault_table[cluster.processes["c3"].pid].is_disk_hung = 1
        cluster.reserve_path("c1", "first-write", "a0", "b0")
    else:
        cluster.set_blocked("c3", cluster.get_status("c1")["leader"])
    time.sleep(6)
    for link in topology["links"][::2]:
        cluster.load_inventory({"links": [{**link, "delay_us": 9000}]})
        time.sleep(2.5)
        counts = collections.Counter(
            (each["state"], each["delay_us"]) for each in cluster.send_request("c1", "GET", "/v1/reservations")[1]["reservations"])
        print(f"after the change of {link['source']}: (state, delay_us) {dict(counts)}")
        if counts["INSTALLED", 9000]:
            break
    time.sleep(30)
    late = [each for each in cluster.send_request("c1", "GET", "/v1/reservations")[1]["reservations"]
            if each["delay_us"] > each["max_delay_us"]]
    print("problems:", cluster.get_status("c1")["problems"], "example:", late[:1])
    return bool(late), f"expected no reservation above max_delay_us 30 s after the last change; got {len(late)}"


run_scenario(check_restoration)
