"""One session reads a removed link as UP, then NOT_FOUND, and then UP again.

The third read goes to an isolated controller. With --control, the session learns of the removal from a successful
read of the switch instead of NOT_FOUND, and the isolated controller then refuses with STALE_VIEW.
"""

import time

from view_harness import IS_CONTROL, create_topology, run_scenario, wait_until


def check_session(cluster):
    topology = create_topology({"a": "east", "b": "east", "c": "central", "d": "west"},
                               [("a", "b"), ("b", "c"), ("c", "d")])
    cluster.start_local_cluster(topology, 3)
    isolated = next(each for each, region in cluster.regions.items() if region == "east")
    majority = next(each for each in cluster.regions if each != isolated)
    wait_until(lambda: all(cluster.get_owner(majority, each) == isolated for each in "ab"), 30, "regional owners")
    token, results = "", []

    def read_link(controller, **scope):
        nonlocal token
        outcome, reply = cluster.send_request(controller, "GET", "/v1/topology", {**scope, "session_token": token})
        token = reply.get("session_token", token)
        results.append(outcome if outcome != "OK" else reply["links"][0]["state"] if reply["links"] else "absent")
        print(controller, reply)

    cluster.run_local("local", "fault", "partition", isolated)
    time.sleep(4)
    read_link(isolated, switch="a", port=1)
    wait_until(lambda: cluster.send_request(majority, "DELETE", "/v1/links", {"switch": "a", "port": 1})[0] == "OK",
               20, "the removal of the link")
    read_link(majority, switch="a", port=0 if IS_CONTROL else 1)
    read_link(isolated, switch="a", port=1)
    return results[2] == "UP", f"expected NOT_FOUND or STALE_VIEW once the session has read the removal; got {results}"


run_scenario(check_session)
