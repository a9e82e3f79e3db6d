"""Each start of a controller keeps another 8 MiB segment, so a restart loop fills the disk.

Another process holds the controller's API port, so it exits after each start, and is restarted as systemd would.
--control leaves the port free, so the controller starts once.
"""
import socket
import time

from deployment import IS_CONTROL, run_scenario

HOSTS = [1, 2, 3]
DURATION_SECONDS = 35


def get_used_mebibytes(deployment):
    return sum(file.stat().st_blocks for file in (deployment.get_state_directory(3) / "data").iterdir()) // 2048


def run_restart_loop(deployment):
    deployment.start_cluster(HOSTS)
    deployment.reserve_path(1, "r1", "a", "c")
    deployment.stop_process(3)
    initial_mebibytes = get_used_mebibytes(deployment)
    listener = None if IS_CONTROL else socket.create_server(("127.0.0.3", 7500))
    deployment.start_controller(3)
    start_count, write_count = 1, 0
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        write_count += 1
        deployment.send_request(1, "PATCH", "/v1/reservations/r1", {"bandwidth_mbps": 1 + write_count % 9, "wait_for": "COMMITTED"})
        time.sleep(0.05)
        if deployment.processes[3].poll() is not None:
            start_count += 1
            deployment.start_controller(3)
    deployment.stop_process(3)
    growth_mebibytes = get_used_mebibytes(deployment) - initial_mebibytes
    return (growth_mebibytes > 24, "the data directory grows with the log, by at most 24 MiB",
            f"it grew by {growth_mebibytes} MiB in {start_count} starts and {write_count} small writes")


run_scenario(run_restart_loop)
