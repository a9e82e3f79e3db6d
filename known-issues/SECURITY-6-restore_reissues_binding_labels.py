"""A restored cluster gives a new reservation the binding label that the old cluster gave to another after the backup.

The sender of the lost reservation still uses its label, so its packets reach the other reservation's destination.
--control releases the first reservation instead of restoring the backup.
"""
import time

from deployment import IS_CONTROL, run_scenario

HOSTS = [1, 2, 3]


def run_restore(deployment):
    deployment.start_cluster(HOSTS)
    backup_file = deployment.root / "netquorum.backup"
    deployment.run_client(HOSTS, "backup", backup_file)
    first_label = deployment.reserve_path(1, "customer1", "a", "b")["binding_label"]
    if IS_CONTROL:
        deployment.run_client(HOSTS, "release", "customer1")
    else:
        for host in HOSTS:
            deployment.erase_host(host)
        deployment.init_cluster("new-cluster", HOSTS, "--restore", backup_file)
        for host in HOSTS:
            deployment.install_controller(host)
            deployment.start_controller(host)
        deployment.wait_until_ready(HOSTS)
        deployment.wait_until_healthy(HOSTS)
    time.sleep(3)
    second_label = deployment.reserve_path(1, "customer2", "a", "d")["binding_label"]
    trace = deployment.run_command("trace", "--directory", deployment.root / "e1", "--switch", "a", "--in-port", 10,
                                   "--label", first_label, check=False)
    print(trace.text)
    is_delivered = trace.returncode == 0
    return (is_delivered, f"customer2 has a label other than {first_label}, the packet of customer1 is dropped",
            f"customer2 has label {second_label}, the packet of customer1 is {'delivered' if is_delivered else 'dropped'}")


run_scenario(run_restore)
