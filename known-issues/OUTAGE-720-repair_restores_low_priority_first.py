"""Expected: broken paths are restored in the order of priority.

Trigger: the two parallel links of a site fail, so all its reservations are DOWN. One link of 10,000 Mbit/s is
repaired. It fits either the 10,000 reservations of priority 7 and 1 Mbit/s, or the 4 of priority 0 and 2,000 Mbit/s
with 2,000 of the others.
Control: only one of the links fails, so the same reservations compete for the same link without having been DOWN.
"""

import time

from harness.load_cluster import Topology, create_reserve, log_message, run_script
from harness.waiting import require_result, wait_until

BULK_COUNT = 10_000
GOLD_COUNT = 4
GOLD_MBPS = 2_000


def run_scenario(cluster, is_control):
    topology = Topology()
    sources, destinations = topology.add_edge_switches("a", 4), topology.add_edge_switches("b", 4)
    main_link = topology.add_link("a", "b", 100_000, delay_us=100)
    backup_link = topology.add_link("a", "b", BULK_COUNT, delay_us=500)
    cluster.start_processes(topology.encode_inventory(), "1g")
    cluster.require_calls(
        [
            create_reserve(f"bulk{index}", sources[index % 4], destinations[index % 3], priority=7)
            for index in range(BULK_COUNT)
        ]
    )
    cluster.require_calls(
        [
            create_reserve(f"gold{index}", sources[index], destinations[index], GOLD_MBPS, priority=0)
            for index in range(GOLD_COUNT)
        ]
    )
    cluster.wait_until_installed()
    cluster.set_links([main_link] if is_control else [main_link, backup_link], is_up=False)
    if not is_control:
        require_result(
            lambda: cluster.get_status("c1").get("down_reservation_count") == BULK_COUNT + GOLD_COUNT,
            60,
            "all reservations to be DOWN",
        )
        cluster.wait_until_installed()
        time.sleep(10)
        log_message(f"repairing the backup link: {cluster.describe_status('c1')}")
        cluster.set_links([backup_link], is_up=True)
    time.sleep(5)

    def list_gold_states():
        return [
            cluster.send_request("c1", "GET", f"/v1/reservations/gold{index}")[1].get("state")
            for index in range(GOLD_COUNT)
        ]

    wait_until(lambda: list_gold_states() == ["INSTALLED"] * GOLD_COUNT, 20)
    states = list_gold_states()
    bulk_count = sum(each["priority"] == 7 for each in cluster.list_reservations("c1", "state=INSTALLED"))
    return (
        states != ["INSTALLED"] * GOLD_COUNT,
        f"expected {GOLD_COUNT} INSTALLED of priority 0; got {states}, and {bulk_count} INSTALLED of priority 7",
    )


run_script(run_scenario)
