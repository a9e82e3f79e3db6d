#!/usr/bin/python3
"""While one client adds links between x and y, the removal of another link at a controller 120 ms away fails.

--control makes no other change.
"""

import itertools
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parent / "harness"))
from local_cluster import IS_CONTROL, create_topology, run_scenario

WAN = {"regions": ["r0", "r1", "r2"], "round_trip_ms": [[0, 10, 120], [10, 0, 120], [120, 120, 0]]}


def change_inventory(connection, link, stop_event):
    for number in itertools.count(2):
        if stop_event.is_set() or IS_CONTROL:
            return
        fields = {"source_port": number, "target_port": number}
        connection.send_request("PUT", "/v1/inventory", {"links": [{**link, **fields}]})


def run_test(cluster):
    topology = create_topology([("a", 1, "b", 1, 1000, 100), ("x", 1, "y", 1, 1000, 100)],
                               {"a": "r2", "b": "r2", "x": "r0", "y": "r1"})
    cluster.start_controllers(topology, wan=WAN)
    connection = cluster.open_connection(cluster.wait_for_leader_outside("r2"))
    url = next(entry["api_url"] for entry in cluster.get_controllers().values() if entry["region"] == "r2")
    stop_event = threading.Event()
    threading.Thread(target=change_inventory, daemon=True, args=(connection, topology["links"][-1], stop_event)).start()
    time.sleep(2)
    result = cluster.run_command("topology", "remove-link", "a", 1, "--url", url, check=False)
    stop_event.set()
    return result.returncode != 0, f"expected: the removal succeeds; got: {result.stderr.strip().splitlines()[-1:]}"


run_scenario(run_test)
