"""Expected: a reservation that has lost a path seeks a standby path on each change of a link, and every 10 s.

Trigger: two regions lose one of their two trunks, so GOLD_COUNT protected reservations of priority 1 stay unprotected.
Then 12 protected reservations of the default priority, in another part of the network, lose their standby link.
A third, empty link could replace it.
Control: the reservations between the regions have the default priority too.
An unused link also fails and returns once per second.
"""

import itertools
import random
import time

from harness.load_cluster import Topology, create_reserve, log_message, run_script, start_thread
from harness.waiting import require_result

GOLD_COUNT = 1_000
REGION_SIZE = 600
TIMEOUT_SECONDS = 30
OTHER_COUNT = 12


def add_region(topology, prefix, generator):
    """Adds a ring with two random chords per switch, and returns its switches."""
    switches = [f"{prefix}{index}" for index in range(REGION_SIZE)]
    for index, name in enumerate(switches):
        for target in [switches[index - 1], *generator.sample(switches[:index] + switches[index + 1 :], 2)]:
            topology.add_link(name, target, delay_us=generator.randint(50, 500))
    return switches


def flap_link(cluster, link):
    for is_up in itertools.cycle((False, True)):
        cluster.set_links([link], is_up)
        time.sleep(0.5)


def run_scenario(cluster, is_control):
    topology, generator = Topology(), random.Random(1)
    west, east = add_region(topology, "west", generator), add_region(topology, "east", generator)
    topology.add_link(west[0], east[0], delay_us=5000)
    second_trunk = topology.add_link(west[REGION_SIZE // 2], east[REGION_SIZE // 2], delay_us=9000)
    _, standby_link, spare_link = [topology.add_link("x", "y", delay_us=delay_us) for delay_us in (100, 200, 300)]
    unused_link = topology.add_link("p", "q")
    cluster.start_processes(topology.encode_inventory(), "2g")
    cluster.require_calls(
        [
            create_reserve(
                f"gold{index}",
                generator.choice(west),
                generator.choice(east),
                protection="STANDBY",
                priority=4 if is_control else 1,
            )
            for index in range(GOLD_COUNT)
        ],
        100,
    )
    cluster.require_calls(
        [create_reserve(f"other{index}", "x", "y", protection="STANDBY") for index in range(OTHER_COUNT)]
    )
    cluster.wait_until_installed()
    log_message(f"failing the second trunk: {cluster.describe_status('c1')}")
    cluster.set_links([second_trunk], is_up=False)
    start_thread(flap_link, cluster, unused_link)
    time.sleep(40)
    log_message(f"failing the standby link: {cluster.describe_status('c1')}")
    cluster.set_links([standby_link], is_up=False)
    start, replaced_count = time.monotonic(), 0
    while replaced_count != OTHER_COUNT and time.monotonic() - start < TIMEOUT_SECONDS:
        time.sleep(5)
        replaced_count = cluster.get_reserved_mbps("c1", *spare_link)
        log_message(f"replaced={replaced_count} {cluster.describe_status('c1')}")
    others = require_result(lambda: cluster.list_reservations("c1", "switch=x"), 20, "a listing")
    failed_count = sum(
        each["standby_path"][0]["out_port"] == standby_link[1] for each in others if each["standby_path"]
    )
    return (
        replaced_count != OTHER_COUNT,
        f"expected {OTHER_COUNT} new standby paths; got {replaced_count} after {time.monotonic() - start:.0f} s,"
        f" and {failed_count} reservations still list a standby path on the failed link",
    )


run_script(run_scenario)
