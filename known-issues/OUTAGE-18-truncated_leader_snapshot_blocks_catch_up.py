"""No controller can be added while the snapshot file of the running leader is truncated, and nothing names the cause.

--control flips one bit of that file instead, which the leader repairs by writing a new snapshot.
"""
from deployment import IS_CONTROL, run_scenario, wait_until

HOSTS = [1, 2, 3]


def run_addition(deployment):
    deployment.start_cluster(HOSTS)
    deployment.reserve_path(1, "r1", "a", "c")
    leader = int(deployment.get_status(1)["leader"][1:])
    snapshot_file, = (deployment.get_state_directory(leader) / "data").glob("snapshot-*")
    content = snapshot_file.read_bytes()
    snapshot_file.write_bytes(content[:-1] + (bytes([content[-1] ^ 1]) if IS_CONTROL else b""))

    deployment.init_added([4])
    deployment.install_controller(4)
    deployment.start_controller(4)
    wait_until(lambda: deployment.send_request(4, "GET", "/healthz")[0] == 200, 40, "/healthz of c4")
    result = deployment.run_client(HOSTS, "add-controller", deployment.init_directory / "c4/config.json",
                                   "--timeout", 45, check=False)
    print("snapshot messages of the leader:", [line for line in deployment.read_log(leader).splitlines() if "snapshot" in line.lower()])
    return result.returncode != 0, "add-controller exits with 0", f"it exits with {result.returncode}: {result.text!r}"


run_scenario(run_addition)
