"""A stateful firewall expires idle proposal connections; their controllers then stay ready but cannot write.

The firewall between the controllers accepts new connections to the peer port, and forgets a connection after
IDLE_TIMEOUT_S without a packet. No controller fails.

Default: all controllers take writes throughout, and the leader is drained once.
--quiet: no drain; the cluster merely gets no write for longer than IDLE_TIMEOUT_S.
--control: the same firewall, with a timeout of one day.
"""

import collections
import concurrent.futures
import os
import sys
import time

from cluster_harness import PEER_PORT, print_progress, require, run_scenario, run_shell

IDLE_TIMEOUT_S = 15
OBSERVATION_S = int(os.environ.get("OBSERVATION_S", 40))
RECOVERY_ALLOWANCE_S = 15
SWITCH_COUNT = 6


def install_firewall(idle_timeout_s):
    """Tracks connections, but drops nothing until enforce_firewall, so that a slow start cannot trigger the fault."""
    run_shell("nft -f -", f"""table ip firewall {{
        chain forward {{
            type filter hook forward priority 0;
            ct state established accept
            ct state new tcp dport {PEER_PORT} tcp flags & (syn | ack) == syn accept
        }}
    }}
    """)
    # The setting belongs to the router's network namespace.
    run_shell(f"echo {idle_timeout_s} > /proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established")


def enforce_firewall():
    run_shell("nft add rule ip firewall forward drop")


def count_reserve_outcomes(cluster, numbers, id_prefix, duration_s, ignored_s):
    """Sends two reserves per second to each controller, and counts those that start after ignored_s."""
    start = time.monotonic()

    def send_reserves(number):
        outcomes, previous_outcome = collections.Counter(), "OK"
        for index in range(2 * duration_s):
            elapsed_s = time.monotonic() - start
            if elapsed_s >= duration_s:
                break
            outcome, reply = cluster.reserve_path(number, f"{id_prefix}{number}-{index}", f"s{index % SWITCH_COUNT}",
                                                  f"s{(index + 3) % SWITCH_COUNT}")
            if outcome != previous_outcome:
                print_progress(f"c{number} now answers {outcome}")
            previous_outcome = outcome
            if elapsed_s >= ignored_s:
                outcomes[reply.get("state", outcome)] += 1
            time.sleep(0.5)
        return outcomes

    with concurrent.futures.ThreadPoolExecutor() as pool:
        return dict(zip(numbers, pool.map(send_reserves, numbers)))


def check_writes_after_idle_period(cluster, is_control):
    install_firewall(86_400 if is_control else IDLE_TIMEOUT_S)
    numbers = cluster.start_cluster(["r1", "r2", "r3"], SWITCH_COUNT)
    leader = require(cluster.find_leader(numbers), "there is no leader")
    is_quiet = "--quiet" in sys.argv
    count_reserve_outcomes(cluster, numbers, "first", 2, 0)
    enforce_firewall()
    before = count_reserve_outcomes(cluster, numbers, "before", 2 if is_quiet else IDLE_TIMEOUT_S + 5, 0)
    require(all(set(outcomes) == {"INSTALLED"} for outcomes in before.values()), f"the first reserves failed: {before}")
    if is_quiet:
        time.sleep(IDLE_TIMEOUT_S + 5)
    else:
        cluster.require_command("drain", f"c{leader}", numbers=numbers)
    print_progress(f"c{leader} led first; c{cluster.find_leader(numbers)} leads now")
    after = count_reserve_outcomes(cluster, numbers, "after", OBSERVATION_S, RECOVERY_ALLOWANCE_S)
    for number in numbers:
        status = cluster.get_status(number)
        print_progress(f"c{number}: readyz={cluster.is_ready(number)}, problems={status.get('problems')}, "
                       f"pending_reservation_count={status.get('pending_reservation_count')}")
    return (all(set(outcomes) == {"INSTALLED"} for outcomes in after.values()),
            f"every reserve from {RECOVERY_ALLOWANCE_S} to {OBSERVATION_S} s after the "
            f"{'idle period' if is_quiet else 'drain'} is INSTALLED",
            "; ".join(f"c{number} {dict(outcomes)}" for number, outcomes in after.items()))


run_scenario(check_writes_after_idle_period)
