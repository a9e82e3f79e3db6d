"""One flipped bit in the `index` of one controller's membership.json ends all elections of the cluster.

The record has no checksum. The controller announces the damaged position, and its peers store it as their vote floor.
--control restarts the same controllers without the flipped bit.
"""
import json
import re
import time

from deployment import IS_CONTROL, SetupError, run_scenario, wait_until


def read_record(deployment, host):
    record = json.loads((deployment.get_state_directory(host) / "membership.json").read_text())
    return record["term"], record["index"]


def get_leader(deployment, host):
    return int(wait_until(lambda: deployment.get_status(host).get("leader"), 10, "a leader")[1:])


def flip_index_bit(file):
    """Flips one bit of the first digit of `index` that can become a higher digit."""
    content = bytearray(file.read_bytes())
    digits = re.search(rb'"index"\s*:\s*(\d+)', content)
    for offset in range(*digits.span(1)):
        for mask in (8, 4, 2, 1):
            if content[offset] < content[offset] ^ mask <= ord("9"):
                content[offset] ^= mask
                file.write_bytes(content)
                return
    raise SetupError(f"no single bit raises index {digits[1]}")


def run_bit_flip(deployment):
    deployment.start_cluster([1, 2, 3, 4])
    for number in range(45):
        deployment.reserve_path(1, f"r{number}", "a", "c")
    deployment.init_added([5])
    deployment.install_controller(5)
    deployment.start_controller(5)
    wait_until(lambda: "cluster_id" in deployment.get_status(5), 30, "the API of c5")
    deployment.run_client([1], "add-controller", deployment.init_directory / "c5/config.json")
    hosts = [1, 2, 3, 4, 5]
    deployment.wait_until_ready(hosts)
    leader = get_leader(deployment, 1)
    damaged_host = next(host for host in hosts if host != leader)
    deployment.stop_process(damaged_host)
    print("(term, index) before:", [read_record(deployment, host) for host in hosts])
    if not IS_CONTROL:
        flip_index_bit(deployment.get_state_directory(damaged_host) / "membership.json")
    print(deployment.run_command("verify", deployment.get_state_directory(damaged_host) / "data", check=False).text)
    deployment.start_controller(damaged_host)
    wait_until(lambda: deployment.processes[damaged_host].poll() is not None
               or deployment.send_request(damaged_host, "GET", "/readyz")[0] == 200, 15)
    time.sleep(2)
    print("(term, index) after:", [read_record(deployment, host) for host in hosts])
    print("problems:", deployment.get_problems(leader))

    leader = get_leader(deployment, leader)
    deployment.stop_process(leader)
    deployment.start_controller(leader)
    intact_hosts = [host for host in hosts if host != damaged_host]

    def can_write():
        return any(deployment.send_request(host, "PATCH", "/v1/reservations/r0", {"bandwidth_mbps": 5})[0] == 200
                   for host in intact_hosts[:2])

    expected = "a leader after one leader restart"
    if wait_until(can_write, 12):
        return False, expected, "a leader"
    print("problems:", deployment.get_problems(leader))
    print("accept-disks:", deployment.run_client([leader], "accept-disks", "--timeout", 5, check=False).text)
    deployment.stop_process(damaged_host)
    (deployment.get_state_directory(damaged_host) / "membership.json").unlink()
    deployment.start_controller(damaged_host)
    is_repaired = wait_until(can_write, 8)
    running_count = sum(deployment.processes[host].poll() is None for host in hosts)
    return (True, expected, f"no leader with {running_count} of 5 controllers running; deleting the damaged file "
            f"{'repairs' if is_repaired else 'does not repair'} it")


run_scenario(run_bit_flip)
