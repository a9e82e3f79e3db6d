"""One broken controller pair, the region's relay c3 and c2, leaves no controller with a usable view.

c1 is the leader and reaches both. All paths here use only switches of c1 and c2, which reach each other.
--control breaks no connection.
"""

import collections
import itertools
import time

from view_harness import IS_CONTROL, SetupError, create_topology, run_scenario, wait_until


def check_view(cluster):
    switches = [f"s{index}" for index in range(9)]
    topology = create_topology(dict.fromkeys(switches, "east"), list(itertools.combinations(switches, 2)))
    cluster.start_controllers(["east"] * 3)
    for controller in ("c2", "c3"):
        cluster.run_launcher("drain", controller, "--url", cluster.get_url("c1"))
    wait_until(lambda: cluster.get_status("c1")["leader"] == "c1", 20, "c1 is the leader")
    for controller in ("c2", "c3"):
        cluster.run_launcher("drain", controller, "--cancel", "--url", cluster.get_url("c1"))
    cluster.load_inventory(topology)
    cluster.start_emulator(topology)
    cluster.wait_until_fresh()
    time.sleep(6)
    owned = collections.defaultdict(list)
    for switch in switches:
        owned[cluster.get_owner("c1", switch)].append(switch)
    print("owners:", dict(owned))
    source, destination, detour = owned["c1"][0], owned["c1"][1], owned["c2"][0]
    # Only the triangle of these three switches meets max_delay_us.
    for link in topology["links"]:
        if not {link["source"], link["target"]} <= {source, destination, detour}:
            link["delay_us"] = 1000000
    cluster.load_inventory(topology)
    outcome, reservation = cluster.reserve_path("c1", "existing", source, destination)
    if outcome != "OK" or reservation["state"] != "INSTALLED":
        raise SetupError(f"the first reserve got {reservation}")

    if not IS_CONTROL:
        cluster.set_blocked("c2", "c3")
    time.sleep(5)
    port = reservation["path"][0]["out_port"]
    cluster.change_network("down", source, port)
    failure_time = time.monotonic()
    time.sleep(3)
    outcomes = collections.Counter()
    for index in range(15):
        controller = f"c{index % 3 + 1}"
        outcome, reply = cluster.reserve_path(controller, f"new{index}", source, detour, wait_for="COMMITTED")
        outcomes[outcome] += 1
    time.sleep(max(0, failure_time + 30 - time.monotonic()))
    state = cluster.send_request("c1", "GET", "/v1/reservations/existing")[1].get("state")
    for controller in cluster.regions:
        status = cluster.get_status(controller)
        print(controller, "ready:", cluster.is_ready(controller), "leader:", status["leader"], status["problems"])
    print("owners of the detour:", [cluster.get_owner("c1", each) for each in (source, detour, destination)])
    return (outcomes["OK"] != 15 or state != "INSTALLED",
            f"expected 15 of 15 reserves OK, and a reservation with a free detour INSTALLED 30 s after a link failure; "
            f"got {dict(outcomes)} and {state}")


run_scenario(check_view)
