"""A PUT without request_id that races with a release gets NOT_FOUND, "an earlier attempt ... took effect".

No sequential order of the three calls (reserve, the same reserve again, release) gives a reserve that result.
--control sends the release after the second reserve has returned.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, create_topology, run_scenario

WAN = {"regions": ["r0", "r1", "r2"], "round_trip_ms": [[0, 40, 60], [40, 0, 60], [60, 60, 0]]}
BODY = {"source": "c", "destination": "b", "bandwidth_mbps": 100, "max_delay_us": 1000}


def run_test(cluster):
    cluster.start_controllers(create_topology([("a", 1, "b", 1, 1000, 100), ("a", 2, "c", 1, 1000, 100)],
                                              {"a": "r0", "b": "r1", "c": "r2"}), wan=WAN)
    leader = cluster.get_leader()
    outcomes, example = collections.Counter(), None
    with ThreadPoolExecutor(2) as pool:
        for index in range(20):
            path = f"/v1/reservations/r{index}"
            reserves = []
            for _ in range(2):
                reserves.append(pool.submit(cluster.send_request, leader, "PUT", path, BODY))
                time.sleep(0.02)
            if IS_CONTROL:
                reserves[1].result()
            cluster.send_request(leader, "DELETE", path)
            for status, reply in (reserve.result() for reserve in reserves):
                outcomes[reply.get("reason", "OK")] += 1
                example = reply if status == 404 else example
    print("example:", example)
    return example is not None, f"expected: 40 reserves succeed; got: {dict(outcomes)}"


run_scenario(run_test)
