"""An `add-controller` that leaves the members unchanged removes the pinned quorums.

It repeats the command for a member. --control omits the command.
"""
from deployment import IS_CONTROL, run_scenario, wait_until

HOSTS = [1, 2, 3]


def run_repeated_addition(deployment):
    deployment.start_cluster(HOSTS, with_switches=False)
    wait_until(lambda: deployment.send_request(1, "PUT", "/v1/quorums/reservation",
                                               {"write_quorum": 3, "read_quorum": 1})[0] == 200, 10, "the pin")
    if not IS_CONTROL:
        deployment.run_client([1], "add-controller", deployment.init_directory / "c3/config.json")
    quorum = deployment.send_request(1, "GET", "/v1/quorums")[1]["quorums"][0]
    return quorum["adaptive"], "write_quorum 3, pinned", str(quorum)


run_scenario(run_repeated_addition)
