"""A restore moves a working reservation to its backed-up path before that path has rules, and reports INSTALLED.

After the backup, transit switch b is removed and replaced by hardware with another dpid, so r1 takes the detour over d.
The restored cluster cannot program b, but rewrites the ingress and deletes the detour.
--control takes the backup after the replacement.
"""
import copy
import time

from deployment import IS_CONTROL, SQUARE, SetupError, run_scenario, wait_until

HOSTS = [1, 2, 3]


def run_restore(deployment):
    deployment.start_cluster(HOSTS)
    emulator_directory = deployment.root / "e1"
    backup_file = deployment.root / "netquorum.backup"
    label = deployment.reserve_path(1, "r1", "a", "c")["binding_label"]

    def trace_packet():
        return deployment.run_command("trace", "--directory", emulator_directory, "--switch", "a", "--in-port", 10,
                                      "--label", label, check=False)

    deployment.run_client(HOSTS, "backup", backup_file)
    deployment.run_client(HOSTS, "topology", "remove-switch", "b")
    time.sleep(3)
    deployment.run_command("local", "switch", "b", "--dpid", 99, "--directory", emulator_directory)
    topology = copy.deepcopy(SQUARE)
    topology["nodes"][1]["dpid"] = 99
    wait_until(lambda: deployment.load_topology(1, topology)[0] == 200, 10, "PUT /v1/inventory with dpid 99")
    deployment.wait_until_healthy(HOSTS)
    if IS_CONTROL:
        deployment.run_client(HOSTS, "backup", backup_file)

    for host in HOSTS:
        deployment.erase_host(host)
    if trace_packet().returncode:
        raise SetupError("r1 delivers no packet before the restore")
    deployment.init_cluster("new-cluster", HOSTS, "--restore", backup_file)
    for host in HOSTS:
        deployment.install_controller(host)
        deployment.start_controller(host)
    deployment.wait_until_ready(HOSTS)
    time.sleep(8)
    is_delivered = wait_until(lambda: trace_packet().returncode == 0, 12)
    reservation = deployment.send_request(1, "GET", "/v1/reservations/r1")[1]
    print(trace_packet().text, reservation, deployment.get_problems(1), sep="\n")
    print("a new reservation with the same ends:", deployment.reserve_path(1, "r2", "a", "c")["state"])
    return (not is_delivered, "r1 delivers packets 20 s after the restore, as it did before",
            f"r1 is {reservation.get('state')} and its packet is {'delivered' if is_delivered else 'dropped'}")


run_scenario(run_restore)
