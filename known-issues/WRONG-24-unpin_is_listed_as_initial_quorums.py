"""After a pin and an unpin of the class load, the quorum history gives the reason "initial quorums".

--control omits the unpin.
"""
import itertools
import time

from local_cluster import IS_CONTROL, create_topology, run_scenario, wait_until


def run_test(cluster):
    def list_reasons_since_pin():
        history = cluster.require_success("c1", "GET", "/v1/quorums")["history"]
        entries = sorted((entry for entry in history if entry["class"] == "load"), key=lambda entry: entry["since_ms"])
        return [entry["reason"] for entry in itertools.dropwhile(lambda entry: entry["adaptive"], entries)]

    cluster.start_controllers(create_topology([("a", 1, "b", 1, 1000, 100), ("b", 2, "c", 1, 1000, 100)],
                                              {"a": "r0", "b": "r1", "c": "r2"}))
    cluster.require_success("c1", "PUT", "/v1/quorums/load", {"write_quorum": 2, "read_quorum": 2})
    wait_until(list_reasons_since_pin, 20, "the pin in the history")
    if not IS_CONTROL:
        cluster.require_success("c1", "PUT", "/v1/quorums/load", {"adaptive": True})
    time.sleep(3)
    reasons = list_reasons_since_pin()
    return "initial quorums" in reasons, f"expected: reasons that describe the pin and the unpin; got: {reasons}"


run_scenario(run_test)
