"""A local cluster, driven through the command line."""

import json
import pathlib
import subprocess

import network
import process_faults
from client import get_time, wait_until

LAUNCHER = pathlib.Path(__file__).resolve().parent.parent / "bin" / "netquorum"


class LocalCluster:
    def __init__(self, directory, topology):
        self.directory = directory
        self.topology = topology
        self.controllers = {}
        self._fault_table, self._environment = process_faults.create_fault_table(directory.parent)

    def run_command(self, *arguments, check=True):
        return self.run_launcher(*arguments, "--directory", self.directory, check=check)

    def run_launcher(self, *arguments, check=True):
        result = subprocess.run([LAUNCHER, *map(str, arguments)], env=self._environment,
                                capture_output=True, text=True, timeout=600, check=False)
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_controllers(self, controller_count):
        topology_file = self.directory.with_name("topology.json")
        topology_file.write_text(json.dumps(self.topology))
        # Unequal delays make the replicas lag, so that a read quorum that is too small shows.
        wan_file = self.directory.with_name("wan.json")
        wan_file.write_text(json.dumps({"regions": ["region0", "region1", "region2"],
                                        "round_trip_ms": [[0, 4, 40], [4, 0, 30], [40, 30, 0]]}))
        self.run_command("local", "up", "--topology", topology_file,
                         "--controllers", controller_count, "--wan", wan_file)
        self._read_controllers()

    def start_process(self, config_file):
        """Starts a controller that `local` does not manage, so it has no delays and no partitions."""
        with open(self.directory / "logs" / f"{config_file.parent.name}.log", "ab") as log:
            return subprocess.Popen([LAUNCHER, "controller", "--config", config_file], stdout=log, stderr=log)

    def get_process_faults(self, controller_id):
        """Returns the process_faults.Entry of the controller's current process."""
        self._read_controllers()
        return self._fault_table[self.controllers[controller_id]["pid"]]

    def _read_controllers(self):
        description = json.loads((self.directory / "cluster.json").read_text())
        self.controllers = {each["id"]: each for each in description["controllers"]}

    def get_urls(self, ids=None):
        return [self.controllers[each]["api_url"] for each in ids or self.controllers]

    def wait_until_ready(self, recorder):
        return wait_until(lambda: all(recorder.read_path("health", url, "/readyz")["outcome"] == "OK"
                                      for url in self.get_urls()), 60)

    def inject_fault(self, recorder, fault, ids=()):
        start = get_time()
        self.run_command("local", "fault", fault, *ids)
        recorder.record_event("fault", start=start, fault=fault, ids=list(ids))

    def change_network(self, recorder, state, switch, port=None):
        links = [link for link in network.index_directions(self.topology).values()
                 if link["source"] == switch and port in (None, link["source_port"])]
        start = get_time()
        self.run_command("local", "network", state, switch, *([port] if port else []))
        recorder.record_event(
            "network", start=start, state=state, switch=switch, port=port,
            directions=[network.get_direction(each) for link in links
                        for each in (link, network.reverse_link(link))])
