"""A cluster from the commands `init`, `controller` and `emulator`, on a RoutedNetwork."""

import itertools
import json
import os
import shutil
import subprocess

from harness.client import Recorder
from harness.grpc_client import GrpcClient
from harness.launcher import LAUNCHER, run_command
from harness.routed_network import RoutedNetwork, get_address
from harness.topology import REGIONS
from harness.waiting import require_result

EMULATOR_ADDRESS = "127.0.0.1:7600"


def get_url(node):
    return f"http://{get_address(node)}:7500"


def get_openflow_address(node):
    return f"{get_address(node)}:6653"


def get_region(node):
    return REGIONS[(node - 1) % 3]


class RoutedCluster:
    """Controller cN is node N. `nodes` are the initial members, and `processes` holds the controllers by node.

    `round_trip_ms` is a symmetric matrix by region. The processes end with the pid namespace of run_reproducer.
    """

    def __init__(
        self,
        directory,
        member_count,
        round_trip_ms=None,
        spare_nodes=(),
        java_options="-Xmx768m -XX:TieredStopAtLevel=1",
    ):
        self.directory = directory
        self.nodes = list(range(1, member_count + 1))
        self.network = RoutedNetwork(directory, [*self.nodes, *spare_nodes])
        for source, target in itertools.product(self.nodes, self.nodes) if round_trip_ms else ():
            self.network.set_round_trip([source], [target], round_trip_ms[(source - 1) % 3][(target - 1) % 3])
        self.client = Recorder([get_url(node) for node in self.nodes])
        self.grpc_client = GrpcClient()
        self.processes = {}
        self._environment = {**os.environ, "NETQUORUM_JAVA_OPTIONS": f"-XX:-UsePerfData {java_options}"}

    def start_process(self, name, command, **environment):
        with open(self.directory / f"{name}.log", "ab") as log:
            return subprocess.Popen(
                command,
                env=self._environment | environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def init_controllers(self, nodes, *options):
        description = self.directory / "controllers.json"
        description.write_text(
            json.dumps({"controllers": [{"host": get_address(node), "region": get_region(node)} for node in nodes]})
        )
        run_command(LAUNCHER, "init", description, "--directory", self.directory / "cluster", *options)

    def get_state_directory(self, node):
        return self.directory / "cluster" / f"c{node}"

    def start_controller(self, node, **environment):
        runtime_directory = self.directory / f"runtime{node}"
        runtime_directory.mkdir(exist_ok=True)
        command = self.network.wrap_command(
            node, LAUNCHER, "controller", "--config", self.get_state_directory(node) / "config.json"
        )
        self.processes[node] = self.start_process(
            f"c{node}", command, NETQUORUM_RUNTIME_DIRECTORY=str(runtime_directory), **environment
        )

    def kill_controller(self, node):
        if process := self.processes.pop(node, None):
            process.kill()
            process.wait()

    def power_off_host(self, node):
        """Kills the controller, and deletes its runtime record."""
        self.kill_controller(node)
        shutil.rmtree(self.directory / f"runtime{node}", ignore_errors=True)

    def start_controllers(self, *init_options):
        self.init_controllers(self.nodes, "--insecure", *init_options)
        for node in self.nodes:
            self.start_controller(node)

    def start_emulated_network(self, topology):
        """Starts the controllers and the emulator, and returns once every switch is reconciled."""
        self.start_controllers()
        (self.directory / "topology.json").write_text(json.dumps(topology))
        (self.directory / "cluster.json").write_text(
            json.dumps(
                {
                    "controllers": [
                        {
                            "id": f"c{node}",
                            "region": get_region(node),
                            "api_url": get_url(node),
                            "openflow_address": get_openflow_address(node),
                        }
                        for node in self.nodes
                    ],
                    "emulators": [{"id": "e1", "control_address": EMULATOR_ADDRESS}],
                    "topology_file": "topology.json",
                }
            )
        )
        self.processes["emulator"] = self.start_process(
            "emulator", [LAUNCHER, "emulator", "--directory", self.directory, "--id", "e1"]
        )
        self.load_inventory(topology)
        require_result(self.is_reconciled, 60, "the reconciliation of all switches")

    def load_inventory(self, topology):
        self.wait_until_ready()
        require_result(
            lambda: self.call_api(1, "PUT", "/v1/inventory", topology, 20)["outcome"] == "OK", 20, "PUT /v1/inventory"
        )

    def wait_until_ready(self):
        require_result(lambda: all(self.get_status(node).get("ready") for node in self.nodes), 90, "readiness")

    def is_reconciled(self):
        statuses = [self.get_status(node) for node in self.nodes]
        return (
            all(each.get("ready") and each["fresh_link_count"] == each["link_count"] > 0 for each in statuses)
            and sum(each["reconciled_switch_count"] for each in statuses) >= statuses[0]["switch_count"]
        )

    def run_client(self, nodes, *arguments):
        run_command(LAUNCHER, *arguments, "--url", ",".join(map(get_url, nodes)))

    def call_api(self, node, method, path, request=None, timeout_seconds=6):
        """Sends one HTTP request, and returns the Recorder's event."""
        return self.client.send_request(method, get_url(node), method, path, request, timeout_seconds=timeout_seconds)

    def get_status(self, node):
        """Returns only an error message if the controller does not answer."""
        return self.call_api(node, "GET", "/v1/status")["reply"]

    def reserve_path(self, reservation_id, source, destination, bandwidth_mbps, **fields):
        """Repeats the reserve at c1 until it is INSTALLED."""
        request = {
            "source": source,
            "destination": destination,
            "bandwidth_mbps": bandwidth_mbps,
            "max_delay_us": 1_000_000,
            **fields,
        }

        def is_installed():
            return (
                self.call_api(1, "PUT", f"/v1/reservations/{reservation_id}", request)["reply"].get("state")
                == "INSTALLED"
            )

        require_result(is_installed, 60, f"the installation of {reservation_id}")
