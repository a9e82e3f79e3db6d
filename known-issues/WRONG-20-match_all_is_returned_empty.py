"""The documented match ipv4_destination "0.0.0.0/0" is read back as a match without a selector, which a PUT refuses.

--control uses "10.0.0.0/8".
"""

from local_cluster import IS_CONTROL, create_topology, run_scenario


def run_test(cluster):
    cluster.start_controllers(create_topology([("a", 1, "b", 1, 1000, 100)]))
    prefix = "10.0.0.0/8" if IS_CONTROL else "0.0.0.0/0"
    body = {"source": "a", "destination": "b", "bandwidth_mbps": 1, "max_delay_us": 1000,
            "match": {"ipv4_destination": prefix}}
    cluster.require_success("c1", "PUT", "/v1/reservations/r1", body)
    match = cluster.require_success("c1", "GET", "/v1/reservations/r1")["match"]
    status, reply = cluster.send_request("c1", "PUT", "/v1/reservations/r1", {**body, "match": match})
    return status != 200, (f"expected: ipv4_destination {prefix!r}, and 200 for a PUT of the match that was read; "
                           f"got: {match['ipv4_destination']!r}, and {status} {reply.get('reason', '')}")


run_scenario(run_test)
