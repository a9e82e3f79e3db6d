"""A cluster of `netquorum local`, which also injects its faults."""

import copy
import json
import pathlib
import random
import shutil
import socket
import ssl
import tempfile

from harness.client import Recorder
from harness.grpc_client import GrpcClient
from harness.launcher import LAUNCHER, run_command
from harness.topology import REGIONS, get_direction, index_directions, reverse_link
from harness.waiting import get_time, wait_until


def find_free_ports(count):
    """Returns ports below the ephemeral range, which no outgoing connection takes during a restart."""
    ports = []
    for port in random.sample(range(2000, 10000), 1000):
        try:
            socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        ports.append(port)
        if len(ports) == count:
            return ports
    raise RuntimeError(f"found only {len(ports)} of {count} free ports")


class LocalCluster:
    """`controllers` holds the entries of cluster.json by id, including those of removed members."""

    def __init__(self, directory, topology, uses_tls, environment):
        self.directory = directory
        self.topology = topology
        self.uses_tls = uses_tls
        self.controllers = {}
        self._environment = environment

    def run_command(self, *arguments, check=True):
        return self.run_launcher(*arguments, "--directory", self.directory, check=check)

    def run_launcher(self, *arguments, check=True):
        return run_command(LAUNCHER, *arguments, check=check, env=self._environment)

    def start_controllers(self, controller_count):
        topology_file = self.directory.with_name("topology.json")
        topology_file.write_text(json.dumps(self.topology))
        # Unequal delays make the replicas lag, so that a read quorum that is too small shows.
        wan_file = self.directory.with_name("wan.json")
        wan_file.write_text(json.dumps({"regions": REGIONS, "round_trip_ms": [[0, 4, 40], [4, 0, 30], [40, 30, 0]]}))
        self.run_command(
            "local",
            "up",
            "--topology",
            topology_file,
            "--controllers",
            controller_count,
            "--wan",
            wan_file,
            *["--tls"] * self.uses_tls,
        )
        self._read_controllers()

    def read_credentials(self):
        """Returns the operator token and the authority's file, or (None, None) without TLS."""
        directory = self.directory / "client"
        if not self.uses_tls:
            return None, None
        return (directory / "operator.token").read_text().strip(), directory / "authority.pem"

    def create_recorder(self):
        return Recorder(self.get_urls(), *self.read_credentials(), GrpcClient(*self.read_credentials()))

    def connect_switch(self, controller):
        host, port = controller["openflow_address"].rsplit(":", 1)
        connection = socket.create_connection((host, int(port)))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if not self.uses_tls:
            return connection
        directory = self.directory / "switch"
        context = ssl.create_default_context(cafile=directory / "authority.pem")
        context.load_cert_chain(directory / "certificate.pem", directory / "private-key.pem")
        return context.wrap_socket(connection, server_hostname=host)

    def create_controller(self):
        """Runs `init --add`, and lists the controller in cluster.json for `local fault`. Returns its id."""
        number = len(self.controllers) + 1
        region = REGIONS[number % 3]
        ports = dict(zip(("peer_port", "api_port", "openflow_port"), find_free_ports(3)))
        description = self.directory.with_name("new-controller.json")
        description.write_text(json.dumps({"controllers": [{"host": "127.0.0.1", "region": region, **ports}]}))
        self.run_command("init", description, "--add")
        self._read_controllers()
        self.controllers[f"c{number}"] = {
            "id": f"c{number}",
            "region": region,
            "pid": 0,
            "api_url": f"{'https' if self.uses_tls else 'http'}://127.0.0.1:{ports['api_port']}",
            "openflow_address": f"127.0.0.1:{ports['openflow_port']}",
            "data_directory": str(self.directory / f"c{number}" / "data"),
        }
        self._write_controllers()
        return f"c{number}"

    def create_sibling(self, name):
        """Returns a second directory for processes of this cluster, with partitions of its own."""
        sibling = copy.copy(self)
        sibling.directory = pathlib.Path(tempfile.mkdtemp(prefix=f"{name}-", dir=self.directory.parent))
        for file in ("cluster.json", "java-options.json"):
            shutil.copy(self.directory / file, sibling.directory)
        sibling._read_controllers()
        return sibling

    def clone_host(self, controller_id):
        """Returns a sibling with a copy of a paused controller, on another address and without its runtime record."""
        clone = self.create_sibling("clone")
        clone._environment = {**self._environment, "NETQUORUM_RUNTIME_DIRECTORY": str(clone.directory / "runtime")}
        config_file = shutil.copytree(self.directory / controller_id, clone.directory / controller_id) / "config.json"
        config = json.loads(config_file.read_text())
        config_file.write_text(json.dumps({**config, "bind_address": "127.0.0.2"}))
        entry = clone.controllers[controller_id]
        entry["api_url"] = entry["api_url"].replace("127.0.0.1", "127.0.0.2")
        clone._write_controllers()
        return clone

    def copy_disk(self, controller_id):
        """Returns a copy of the directory of a paused or stopped controller."""
        parent = pathlib.Path(tempfile.mkdtemp(prefix="disk-", dir=self.directory.parent))
        return shutil.copytree(self.directory / controller_id, parent / controller_id)

    def restore_disk(self, controller_id, disk_copy):
        """Replaces only the data directory of a stopped controller."""
        shutil.rmtree(self.directory / controller_id / "data")
        shutil.copytree(disk_copy / "data", self.directory / controller_id / "data")

    def get_pid(self, controller_id):
        self._read_controllers()
        return self.controllers[controller_id]["pid"]

    def _read_controllers(self):
        description = json.loads((self.directory / "cluster.json").read_text())
        self.controllers = {each["id"]: each for each in description["controllers"]}

    def _write_controllers(self):
        file = self.directory / "cluster.json"
        file.write_text(json.dumps({**json.loads(file.read_text()), "controllers": list(self.controllers.values())}))

    def get_urls(self, ids=None):
        return [self.controllers[each]["api_url"] for each in ids or self.controllers]

    def wait_until_ready(self, recorder, ids=None):
        return wait_until(
            lambda: all(recorder.read_path("health", url, "/readyz")["outcome"] == "OK" for url in self.get_urls(ids)),
            60,
        )

    def inject_fault(self, recorder, fault, ids=()):
        start = get_time()
        self.run_command("local", "fault", fault, *ids)
        recorder.record_event("fault", start=start, fault=fault, ids=list(ids))

    def change_network(self, recorder, state, switch, port=None):
        links = [
            link
            for link in index_directions(self.topology).values()
            if link["source"] == switch and port in (None, link["source_port"])
        ]
        start = get_time()
        self.run_command("local", "network", state, switch, *([port] if port else []))
        recorder.record_event(
            "network",
            start=start,
            state=state,
            switch=switch,
            port=port,
            directions=[get_direction(each) for link in links for each in (link, reverse_link(link))],
        )
