"""A switch that returns with another dpid starts again at epoch 1 and at the first binding label.

--control adds it again with its old dpid.
"""
import copy
import time

from deployment import IS_CONTROL, SQUARE, run_scenario, wait_until

HOSTS = [1, 2, 3]


def run_replacement(deployment):
    def get_owner():
        reply = deployment.send_request(1, "GET", "/v1/switches/a/owner")[1]
        return reply["controller"], reply["epoch"]

    deployment.start_cluster(HOSTS)
    first_label = deployment.reserve_path(1, "customer1", "a", "b")["binding_label"]
    owners = [get_owner()]
    deployment.run_client(HOSTS, "drain", owners[0][0])
    owners.append(get_owner())

    deployment.run_client(HOSTS, "topology", "remove-switch", "a", "--release-reservations")
    topology = copy.deepcopy(SQUARE)
    if not IS_CONTROL:
        topology["nodes"][0]["dpid"] = 99
    deployment.stop_process("e1")
    deployment.start_emulator(topology, HOSTS)
    wait_until(lambda: deployment.load_topology(1, topology)[0] == 200, 20, "PUT /v1/inventory")
    time.sleep(2)
    deployment.wait_until_healthy(HOSTS)
    owners.append(get_owner())
    second_label = deployment.reserve_path(1, "customer2", "a", "d")["binding_label"]
    trace = deployment.run_command("trace", "--directory", deployment.root / "e1", "--switch", "a", "--in-port", 10,
                                   "--label", first_label, check=False)
    is_delivered = trace.returncode == 0
    return (owners[2][1] < owners[1][1] or is_delivered,
            "the epoch of switch a never decreases, distinct binding labels, the packet of customer1 is dropped",
            f"(owner, epoch) {owners}, labels {first_label} and {second_label}, "
            f"the packet of customer1 is {'delivered at d' if is_delivered else 'dropped'}")


run_scenario(run_replacement)
