"""A release returns confirmed: true and releases nothing, because its history key equals that of another id's release.

The ids are "1" and "2", and the request ids come from a counter: 49 and 50. --control uses 1049 and 1050.
"""

from local_cluster import IS_CONTROL, create_topology, run_scenario


def run_test(cluster):
    cluster.start_controllers(create_topology([("a", 1, "b", 1, 1000, 100)]))
    for reservation_id in "12":
        cluster.require_success("c1", "PUT", f"/v1/reservations/{reservation_id}", {
            "source": "a", "destination": "b", "bandwidth_mbps": 1, "max_delay_us": 1000})
    for request_id, reservation_id in enumerate("12", 1049 if IS_CONTROL else 49):
        release = cluster.require_success("c1", "DELETE", f"/v1/reservations/{reservation_id}?request_id={request_id}")
    status, reply = cluster.send_request("c1", "GET", "/v1/reservations/2")
    return status == 200, f"expected: NOT_FOUND after {release}; got: {reply.get('reason') or reply['state']}"


run_scenario(run_test)
