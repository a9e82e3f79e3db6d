"""A member that the quorum needs pulls a snapshot over a 10 Mbit/s link; the cluster then never gets a stable leader.

c3 is stopped while the others take one snapshot. All three hosts then lose power and start again with intact disks.
--bare-majority: five members and no reboot; c3 restarts just after c4 and c5 have crashed.
--control: the link to c3 has 100 Mbit/s.
"""

import os
import sys
import time

from cluster_harness import print_progress, require, run_scenario, wait_until

LINK_MBPS = float(os.environ.get("LINK_MBPS", 10))
CONTROL_LINK_MBPS = 100
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 70))


def check_recovery(cluster, is_control):
    is_bare_majority = "--bare-majority" in sys.argv
    numbers = cluster.start_cluster(["r1", "r2", "r3", "r4", "r4"] if is_bare_majority else ["r1", "r2", "r3"], 8)
    require(cluster.reserve_path(1, "before")[0] == "OK", "the first reserve failed")
    cluster.kill_controller(3)
    cluster.preload_reservations([1, 2], 40_000)
    cluster.write_until_snapshots([1, 2], 2 if is_bare_majority else 1)
    time.sleep(2)
    snapshot_megabytes = cluster.get_snapshot(2)[1] / 1e6
    link_mbps = CONTROL_LINK_MBPS if is_control else LINK_MBPS
    transfer_s = snapshot_megabytes * 8 / link_mbps
    print_progress(f"the snapshot has {snapshot_megabytes:.1f} MB, which takes {transfer_s:.1f} s at {link_mbps} Mbit/s")
    cluster.limit_bandwidth(3, link_mbps)
    first_term = cluster.get_status(1)["term"]
    if is_bare_majority:
        cluster.kill_controller(4)
        cluster.kill_controller(5)
        cluster.start_controller(3)
    else:
        for number in numbers:
            cluster.kill_controller(number)
            cluster.delete_runtime_record(number)
        for number in numbers:
            cluster.start_controller(number)
    start = time.monotonic()
    has_recovered = wait_until(lambda: cluster.reserve_path(1, "after", wait_for="COMMITTED")[0] == "OK", TIMEOUT_S, 0.5)
    elapsed_s = time.monotonic() - start
    require(all(map(cluster.is_running, [1, 2, 3])), "a controller exited")
    term_count = cluster.get_status(1)["term"] - first_term
    return (bool(has_recovered), f"a reserve commits within {TIMEOUT_S} s, since the transfer needs {transfer_s:.1f} s",
            f"{'a commit' if has_recovered else 'no commit'} after {elapsed_s:.0f} s and {term_count} elections")


run_scenario(check_recovery)
