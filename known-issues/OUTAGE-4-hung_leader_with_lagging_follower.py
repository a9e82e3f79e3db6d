"""A leader whose disk hangs keeps its role while a follower lags, so a healthy majority commits nothing.

One follower is stopped while the others log more than the 24 MiB that the leader keeps in memory. The leader's disk
hangs as that follower starts again. Two of three members then run with intact disks, and both are confirmed.
--control: the follower misses only a few writes.
"""

import sys
import time

from cluster_harness import print_progress, require, run_scenario, wait_until

sys.path.insert(0, "audit")
import process_faults

TIMEOUT_S = 60


def check_failover(cluster, is_control):
    fault_table, environment = process_faults.create_fault_table(cluster.directory)
    for number in (1, 2, 3):
        cluster.environments[number] = {name: environment[name] for name in ("LD_PRELOAD", "AUDIT_FAULT_TABLE")}
    numbers = cluster.start_cluster(["r1", "r2", "r3"])
    require(cluster.reserve_path(1, "existing", bandwidth_mbps=100)[0] == "OK", "the first reserve failed")
    if is_control:
        cluster.write_until_snapshots(numbers, 1)
    cluster.kill_controller(3)
    require(wait_until(lambda: cluster.reserve_path(1, "missed")[0] == "OK", 30), "the second reserve failed")
    if not is_control:
        cluster.write_until_snapshots([1, 2], 1)
    time.sleep(5)
    leader = require(cluster.find_leader([1, 2]), "there is no leader")
    follower = 3 - leader
    fault_table[cluster.processes[leader].pid].is_disk_hung = 1
    cluster.start_controller(3)
    print_progress(f"the disk of the leader c{leader} hangs, and c3 starts")
    start = time.monotonic()
    has_recovered = wait_until(lambda: cluster.send_request(
        follower, "PATCH", "/v1/reservations/existing", {"bandwidth_mbps": 50, "wait_for": "COMMITTED"})[0] == "OK",
        TIMEOUT_S, 0.5)
    elapsed_s = time.monotonic() - start
    require(all(map(cluster.is_running, numbers)), "a controller exited")
    status = cluster.get_status(follower)
    print_progress(f"alive and confirmed: {[each['id'] for each in status['controllers'] if each['alive'] and each['confirmed']]}; "
                   f"c{follower} ready={status['ready']}; first problem: {status['problems'][0][:90]}")
    return (bool(has_recovered), f"a resize commits within {TIMEOUT_S} s",
            f"{'a commit' if has_recovered else 'no commit'} after {elapsed_s:.0f} s; the leader was c{leader} and is {status['leader']}")


run_scenario(check_failover)
