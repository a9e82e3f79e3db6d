"""A local cluster, driven through the command line, and the fault scenarios."""

import itertools
import json
import pathlib
import shutil
import subprocess
import time

import network
from client import get_time, wait_until

LAUNCHER = pathlib.Path(__file__).resolve().parent.parent / "bin" / "netquorum"


class LocalCluster:
    def __init__(self, directory, topology):
        self.directory = directory
        self.topology = topology
        self.controllers = {}

    def run_command(self, *arguments, check=True):
        return self.run_launcher(*arguments, "--directory", self.directory, check=check)

    @staticmethod
    def run_launcher(*arguments, check=True):
        result = subprocess.run([LAUNCHER, *map(str, arguments)],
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


class FaultScenarios:
    """Each scenario ends with every controller running and connected."""

    def __init__(self, cluster, recorder, generator):
        self.cluster = cluster
        self.recorder = recorder
        self.generator = generator
        self.ids = list(cluster.controllers)
        self.majority = len(self.ids) // 2 + 1

    def run_until(self, deadline):
        """Runs every scenario at least once, in random order."""
        scenarios = [self.kill_minority, self.pause_minority, self.partition_minority,
                     self.wipe_disks, self.restore_old_disks, self.hide_newest_copies,
                     self.fail_network, self.restart_all]
        self.generator.shuffle(scenarios)
        for index in itertools.count():
            if index >= len(scenarios) and get_time() > deadline:
                break
            scenario = scenarios[index % len(scenarios)]
            print(f"scenario: {scenario.__name__}", flush=True)
            self.pin_quorums(self.ids)
            scenario()
            self.pin_quorums(self.ids, self.majority)
            self.recorder.record_expectation(
                f"all controllers are ready after {scenario.__name__}",
                self.cluster.wait_until_ready(self.recorder), True)
            time.sleep(0.5)

    def inject_fault(self, fault, ids=(), seconds=0):
        self.cluster.inject_fault(self.recorder, fault, ids)
        time.sleep(seconds)

    def pick_minority(self):
        """Returns a largest minority, which includes the leader at least half of the time."""
        ids = self.generator.sample(self.ids, len(self.ids))
        if self.generator.random() < 0.5:
            status = self.recorder.read_path("status", self.recorder.urls[0], "/v1/status")
            ids.sort(key=lambda each: each != status["reply"].get("leader"))
        return ids[:len(self.ids) - self.majority]

    def pin_quorums(self, ids, write_quorum=None):
        count = len(self.ids)
        for state_class in ("reservation", "ownership", "topology", "load"):
            size = write_quorum or self.generator.randint(self.majority, count)
            request = {"write_quorum": size, "read_quorum": count - size + 1}
            if not write_quorum and self.generator.random() < 0.25:
                request = {"adaptive": True}
            self.recorder.send_request("pin", self.generator.choice(self.cluster.get_urls(ids)),
                                       "PUT", f"/v1/quorums/{state_class}", request)

    def kill_minority(self):
        ids = self.pick_minority()
        self.inject_fault("kill", ids)
        self.lower_quorums_without(ids)
        self.inject_fault("restart", ids)

    def lower_quorums_without(self, ids):
        """The remaining majority must be able to lower its quorums and decide a write."""
        remaining = [each for each in self.ids if each not in ids]

        def decide_write():
            self.pin_quorums(remaining, self.majority)
            url = self.generator.choice(self.cluster.get_urls(remaining))
            return self.recorder.call_reservation("release", url, "absent")["outcome"] == "NOT_FOUND"

        time.sleep(0.5)
        self.recorder.record_expectation("the majority keeps writing", wait_until(decide_write, 30), True)
        time.sleep(1.5)

    def pause_minority(self):
        ids = self.pick_minority()
        self.inject_fault("pause", ids)
        self.lower_quorums_without(ids)
        self.fail_link()
        self.inject_fault("resume", ids)

    def partition_minority(self):
        ids = self.pick_minority()
        # The controllers poll for the partition, so it takes effect after the command returns.
        self.inject_fault("partition", ids, 0.3)
        start = get_time()
        self.pin_quorums(ids)
        self.lower_quorums_without(ids)
        self.fail_link()
        self.recorder.record_event("minority", start=start, urls=self.cluster.get_urls(ids))
        self.inject_fault("heal")

    def restart_with_rollback(self, ids):
        for url in self.cluster.get_urls(ids):
            self.recorder.record_event("rollback", url=url)
        self.inject_fault("restart", ids)

    def wipe_disks(self):
        ids = self.pick_minority()
        self.inject_fault("wipe-disk", ids)
        self.restart_with_rollback(ids)

    def restore_old_disks(self):
        ids = self.pick_minority()
        directories = [self.cluster.controllers[each]["data_directory"] for each in ids]
        self.inject_fault("pause", ids)
        for directory in directories:
            shutil.copytree(directory, directory + ".old")
        self.inject_fault("resume", ids, 2)
        self.inject_fault("kill", ids)
        for directory in directories:
            shutil.rmtree(directory)
            shutil.move(directory + ".old", directory)
        self.restart_with_rollback(ids)

    def hide_newest_copies(self):
        """Leaves a majority running in which no disk holds the newest writes: it must not answer."""
        lagging = self.pick_minority()
        wiped, *holders = [each for each in self.ids if each not in lagging]
        self.inject_fault("partition", lagging)
        self.lower_quorums_without(lagging)
        self.inject_fault("pause", holders)
        self.inject_fault("wipe-disk", [wiped])
        self.inject_fault("heal")
        self.restart_with_rollback([wiped])
        time.sleep(6)
        self.inject_fault("resume", holders)

    def restart_all(self):
        self.inject_fault("kill", self.ids)
        self.inject_fault("restart", self.ids)

    def fail_link(self):
        link = self.generator.choice(self.cluster.topology["links"])
        self.fail_and_repair(link["source"], link["source_port"])

    def fail_network(self):
        self.fail_link()
        self.fail_and_repair(self.generator.choice(self.cluster.topology["nodes"])["id"])

    def fail_and_repair(self, switch, port=None):
        for state in ("down", "up"):
            self.cluster.change_network(self.recorder, state, switch, port)
            time.sleep(0.8)
