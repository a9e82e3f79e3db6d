"""Under the policy's raised W, the crash of one follower's host stalls the writes at the leader.

Nine controllers run in three regions, and reads make the policy raise W above 6. Each follower of the two other
regions in turn stops sending, as a host does that loses power. The stall occurs if it is its region's relay.
--control  There are no reads, so W stays at the majority.
"""

import itertools
import threading
import time

from harness.reproducer import run_reproducer
from harness.routed_cluster import RoutedCluster
from harness.topology import create_topology

STALL_SECONDS = 0.25


def run_scenario(directory, is_control):
    cluster = RoutedCluster(directory, 9, [[1, 20, 30], [20, 1, 25], [30, 25, 1]])
    cluster.start_emulated_network(create_topology(dict.fromkeys("ab", "region1"), [("a", "b", 400, 100)]))
    cluster.reserve_path("r", "a", "b", 300)
    leader = int(max(map(cluster.get_status, cluster.nodes), key=lambda status: status["term"])["leader"][1:])
    latencies = []

    def repeat_reads():
        while not is_control:
            cluster.call_api(leader, "GET", "/v1/reservations/absent")
            time.sleep(0.04)

    def repeat_writes():
        for index in itertools.count():
            event = cluster.call_api(
                leader, "PATCH", "/v1/reservations/r", {"bandwidth_mbps": 10 + index % 2, "wait_for": "COMMITTED"}
            )
            latencies.append(event["end"] - event["start"])
            time.sleep(0.03)

    for target in [repeat_writes] + [repeat_reads] * 20:
        threading.Thread(target=target, daemon=True).start()
    time.sleep(5)
    worst_latencies = []
    for node in [each for each in cluster.nodes if each % 3 != leader % 3]:
        write_quorum = cluster.call_api(leader, "GET", "/v1/quorums", None, 10)["reply"]["quorums"][0]["write_quorum"]
        latencies.clear()
        cluster.network.drop_peer_packets([node], cluster.nodes)
        time.sleep(1.3)
        worst_latencies.append(max(latencies, default=1.3))
        print(
            f"leader c{leader}, W = {write_quorum}, c{node} is silent: the slowest write took {worst_latencies[-1]:.3f} s"
        )
        cluster.network.heal_partitions()
        if worst_latencies[-1] > STALL_SECONDS:
            break
        time.sleep(3)
    stall_count = sum(each > STALL_SECONDS for each in worst_latencies)
    return (
        stall_count > 0,
        f"expected no write above {STALL_SECONDS} s after one crash; got one after {stall_count} of {len(worst_latencies)} crashes",
    )


run_reproducer(run_scenario)
