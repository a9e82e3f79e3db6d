"""A cluster that is restored from an older backup repeats the revisions and log indexes of the cluster that it replaces.

The operator restores the newer of two backups, runs that cluster, and then falls back to the older backup. A client
keeps a revision and a resume_index from the first restored cluster. --control instead restores a backup that was
taken from the first restored cluster at its start, which has the same reservations.
"""
import sys
import time

from deployment import CHECKOUT, IS_CONTROL, SetupError, run_scenario

sys.path.append(str(CHECKOUT / "audit"))
HOSTS = [1, 2, 3]


def restore_cluster(deployment, name, backup_file):
    for host in HOSTS:
        deployment.erase_host(host)
    deployment.init_cluster(name, HOSTS, "--restore", backup_file)
    for host in HOSTS:
        deployment.install_controller(host)
        deployment.start_controller(host)
    deployment.wait_until_ready(HOSTS)
    deployment.wait_until_healthy(HOSTS)


def run_restores(deployment):
    from grpc_client import GrpcClient
    watched_ids, resume_index, reset_count = set(), 0, 0

    def continue_watch():
        nonlocal resume_index, reset_count
        messages = list(GrpcClient().read_stream("watch_reservations", deployment.get_url(1), {"resume_index": resume_index}, 4))
        if not messages:
            raise SetupError("the watch delivered no message")
        for message in messages:
            if message["reset"]:
                watched_ids.clear()
                reset_count += 1
            watched_ids.difference_update(message["released_ids"])
            watched_ids.update(reservation["id"] for reservation in message["changed"])
            resume_index = message["resume_index"]

    deployment.start_cluster(HOSTS)
    older_backup, newer_backup = deployment.root / "older.backup", deployment.root / "newer.backup"
    deployment.reserve_path(1, "r1", "a", "c")
    deployment.run_client(HOSTS, "backup", older_backup)
    deployment.send_request(1, "PATCH", "/v1/reservations/r1", {"bandwidth_mbps": 11})
    deployment.run_client(HOSTS, "backup", newer_backup)

    restore_cluster(deployment, "first-restore", newer_backup)
    if IS_CONTROL:
        deployment.run_client(HOSTS, "backup", older_backup)
    for index in range(5):
        deployment.reserve_path(1, f"lost{index}", "a", "b")
    old_revision = deployment.send_request(1, "PATCH", "/v1/reservations/r1", {"bandwidth_mbps": 20})[1]["revision"]
    continue_watch()

    restore_cluster(deployment, "second-restore", older_backup)
    new_revision = deployment.send_request(1, "PATCH", "/v1/reservations/r1", {"bandwidth_mbps": 30})[1]["revision"]
    deployment.reserve_path(1, "new", "b", "d")
    for bandwidth_mbps in range(40, 80):
        deployment.send_request(1, "PATCH", "/v1/reservations/r1", {"bandwidth_mbps": bandwidth_mbps, "wait_for": "COMMITTED"})
    time.sleep(1)
    reset_count = 0
    continue_watch()

    listed_ids = sorted(each["id"] for each in deployment.send_request(1, "GET", "/v1/reservations")[1]["reservations"])
    return (new_revision <= old_revision or sorted(watched_ids) != listed_ids,
            f"a new revision of r1 above {old_revision}, 1 reset, watcher holds {listed_ids}",
            f"revision {new_revision}, {reset_count} resets, watcher holds {sorted(watched_ids)}")


run_scenario(run_restores)
