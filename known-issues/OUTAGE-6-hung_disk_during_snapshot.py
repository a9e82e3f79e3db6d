"""A follower whose disk hangs while it needs a snapshot stays ready, and is given switches that it never programs.

c3 is cut off while the others compact their logs, and its disk hangs meanwhile. The partition then heals.
--control: the disk hangs only after c3 has caught up.
"""

import collections
import concurrent.futures
import sys
import time

from cluster_harness import print_progress, require, run_scenario, wait_until

sys.path.insert(0, "audit")
import process_faults

SWITCH_COUNT = 6
SETTLE_S = 20


def check_writes_with_hung_disk(cluster, is_control):
    fault_table, environment = process_faults.create_fault_table(cluster.directory)
    cluster.environments[3] = {name: environment[name] for name in ("LD_PRELOAD", "AUDIT_FAULT_TABLE")}
    numbers = cluster.start_cluster(["r1", "r2", "r3"], SWITCH_COUNT)
    if cluster.find_leader(numbers) == 3:
        cluster.require_command("drain", "c3", numbers=numbers)
        cluster.require_command("drain", "c3", "--cancel", numbers=numbers)
    leader = require(cluster.find_leader([1, 2]), "neither c1 nor c2 leads")
    term = cluster.get_status(leader)["term"]
    disk = fault_table[cluster.processes[3].pid]

    cluster.set_blocked_pairs([(1, 3), (2, 3)])
    time.sleep(4)
    disk.is_disk_hung = int(not is_control)
    cluster.write_until_snapshots([leader], 2)
    time.sleep(2)
    require(cluster.get_status(leader)["term"] == term, "the term changed during the load")
    cluster.set_blocked_pairs([])
    print_progress("the partition has healed")
    if is_control:
        index = cluster.get_status(leader)["applied_index"]
        require(wait_until(lambda: cluster.get_status(3).get("applied_index", 0) >= index, 60), "c3 did not catch up")
        require(wait_until(lambda: cluster.get_status(3).get("reconciled_switch_count"), 60), "c3 got no switch")
        disk.is_disk_hung = 1
    for index in range(SETTLE_S):
        cluster.send_request(leader, "DELETE", f"/v1/reservations/absent{index}")
        time.sleep(1)

    def reserve_from_switch(index):
        outcome, reply = cluster.reserve_path(leader, f"after{index}", f"s{index}", f"s{(index + 1) % SWITCH_COUNT}")
        return reply.get("state", outcome)

    with concurrent.futures.ThreadPoolExecutor(SWITCH_COUNT) as pool:
        outcomes = collections.Counter(pool.map(reserve_from_switch, range(SWITCH_COUNT)))
    status, own_status = cluster.get_status(leader), cluster.get_status(3)
    owned_count = next(each["owned_switch_count"] for each in status["controllers"] if each["id"] == "c3")
    is_ready = cluster.is_ready(3)
    print_progress(f"applied_index is {status['applied_index']} at the leader and {own_status['applied_index']} at c3; "
                   f"the leader's first problem: {status['problems'][0][:80]}")
    return (not is_ready and owned_count == 0 and set(outcomes) == {"INSTALLED"},
            f"after {SETTLE_S} s c3 is not ready and owns no switch, and all {SWITCH_COUNT} reserves at the leader are INSTALLED",
            f"c3 ready={is_ready}, owns {owned_count} switches; reserves {dict(outcomes)}")


run_scenario(check_writes_with_hung_disk)
