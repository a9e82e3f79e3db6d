"""In a healthy cluster, adding a link between two fresh switches makes topology reads fail with STALE_VIEW.

The message claims that the switches have not confirmed their state. --control changes a link's delay_us instead.
"""

import collections
import threading
import time

from view_harness import IS_CONTROL, create_topology, run_scenario


def check_reads(cluster):
    regions = ["east", "central", "west"]
    topology = create_topology(dict(zip("abc", regions)), [("a", "b"), ("b", "c")])
    cluster.start_local_cluster(topology, 3, {"regions": regions,
                                              "round_trip_ms": [[0, 40, 68], [40, 0, 30], [68, 30, 0]]})
    time.sleep(5)
    outcomes, messages, stopped = collections.Counter(), set(), threading.Event()

    def read_topology(controller):
        while not stopped.wait(0.02):
            outcome, reply = cluster.send_request(controller, "GET", "/v1/topology")
            outcomes[outcome] += 1
            messages.add(reply.get("message"))

    for controller in cluster.regions:
        threading.Thread(target=read_topology, args=(controller,), daemon=True).start()
    for port in range(10, 20):
        cluster.load_inventory({"links": [{**topology["links"][0], "delay_us": port} if IS_CONTROL else {
            "source": "a", "target": "c", "source_port": port, "target_port": port, "capacity_mbps": 10, "delay_us": 1}]})
        time.sleep(1)
    stopped.set()
    print(messages - {None})
    return outcomes["STALE_VIEW"] > 0, f"expected no refusal during 10 inventory changes; got {dict(outcomes)}"


run_scenario(check_reads)
