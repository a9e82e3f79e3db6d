"""The faults that a local audit injects while its clients run."""

import concurrent.futures
import itertools
import json
import pathlib
import time

import api_scenarios
import membership
from harness.waiting import get_time, wait_until


def flip_byte(file, offset):
    with open(file, "r+b") as stream:
        stream.seek(offset)
        value = stream.read(1)[0]
        stream.seek(offset)
        stream.write(bytes([value ^ 0xFF]))


class FaultScenarios:
    """Each scenario ends with every controller running and connected. `ids` are the members."""

    NAMES = (
        "kill_minority",
        "pause_minority",
        "partition_minority",
        "drain_on_minority",
        "wipe_disks",
        "restore_old_disks",
        "corrupt_disks",
        "wipe_newest_copy",
        "corrupt_newest_copy",
        "slow_disks",
        "step_clocks",
        "change_members",
        "fail_network",
        "restart_all",
        "reboot_all",
        "abandon_writes",
        "partition_views",
    )
    USES_TLS = False
    HAS_EXCLUSIVE_LINKS = False

    @staticmethod
    def get_initial_size(_names, requested_size):
        return requested_size

    def __init__(self, cluster, recorder, generator, fault_table):
        self.fault_table = fault_table
        self.cluster = cluster
        self.recorder = recorder
        self.generator = generator
        self.ids = list(cluster.controllers)

    @property
    def majority(self):
        return len(self.ids) // 2 + 1

    def get_process_faults(self, controller_id):
        """Returns the process_faults.Entry of the controller's current process."""
        return self.fault_table[self.cluster.get_pid(controller_id)]

    def run_until(self, deadline, names):
        """Runs every named scenario at least once. Returns whether the cluster recovered."""
        names = self.order_scenarios(names)
        for index in itertools.count():
            if index >= len(names) and get_time() > deadline:
                return True
            name = names[index % len(names)]
            print(f"{time.strftime('%T')} scenario: {name}", flush=True)
            self.recorder.record_event("scenario", name=name)
            self.pin_quorums(self.ids)
            getattr(self, name)()
            self.pin_quorums(self.ids, self.majority)
            if not self.expect_readiness(f"after {name}"):
                return False  # Further faults would exceed a minority.
            start = get_time()
            time.sleep(0.5)
            self.recorder.record_event("healthy", start=start, urls=self.cluster.get_urls(self.ids))

    def order_scenarios(self, names):
        return self.generator.sample(names, len(names))

    def expect_readiness(self, occasion, ids=None):
        is_ready = self.cluster.wait_until_ready(self.recorder, ids or self.ids)
        problems = {url: self.read_problems(url) for url in self.cluster.get_urls(ids or self.ids) if not is_ready}
        self.recorder.record_expectation(f"the controllers are ready {occasion}", is_ready, True, problems)
        return is_ready

    def read_problems(self, url):
        return self.recorder.read_path("status", url, "/v1/status")["reply"].get("problems", [])

    def list_others(self, ids):
        return [each for each in self.ids if each not in ids]

    def inject_fault(self, fault, ids=(), seconds=0):
        self.cluster.inject_fault(self.recorder, fault, ids)
        time.sleep(seconds)

    def find_leader(self):
        """Returns the leader, or the first controller if the leader is not in `ids`."""
        leader = self.recorder.read_path("status", self.recorder.urls[0], "/v1/status")["reply"].get("leader")
        return leader if leader in self.ids else self.ids[0]

    def pick_minority(self, leader_probability=0.5):
        """Returns a largest minority. With `leader_probability` it starts with the leader."""
        ids = self.generator.sample(self.ids, len(self.ids))
        if self.generator.random() < leader_probability:
            leader = self.find_leader()
            ids.sort(key=lambda each: each != leader)
        return ids[: len(self.ids) - self.majority]

    def pin_quorums(self, ids, write_quorum=None):
        count = len(self.ids)
        for state_class in ("reservation", "ownership", "topology", "load"):
            size = write_quorum or self.generator.randint(self.majority, count)
            request = {"write_quorum": size, "read_quorum": count - size + 1}
            if not write_quorum and self.generator.random() < 0.25:
                request = {"adaptive": True}
            self.recorder.send_request(
                "pin", self.generator.choice(self.cluster.get_urls(ids)), "PUT", f"/v1/quorums/{state_class}", request
            )

    def kill_minority(self):
        ids = self.pick_minority()
        self.inject_fault("kill", ids)
        self.lower_quorums_without(ids)
        self.inject_fault("restart", ids)

    def lower_quorums_without(self, ids):
        """The remaining majority must be able to lower its quorums and decide a write."""
        remaining = self.list_others(ids)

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
        self.inject_fault("partition", ids)
        self.observe_and_heal(ids)

    def drain_on_minority(self):
        """The cut-off leader is asked to move switches before it can notice the partition."""
        ids = self.pick_minority(leader_probability=1)
        url = self.cluster.get_urls(ids)[-1]
        self.inject_fault("partition", ids, 0.1)
        self.recorder.call_grpc("drain", url, {})
        self.observe_and_heal(ids)
        self.recorder.record_expectation(
            "the drain can be cancelled",
            wait_until(lambda: self.recorder.call_grpc("drain", url, {"cancel": True})["outcome"] == "OK", 30),
            True,
        )

    def observe_and_heal(self, ids):
        # The controllers poll for the partition, so it takes effect after the command returns.
        time.sleep(0.3)
        start = get_time()
        self.pin_quorums(ids)
        self.lower_quorums_without(ids)
        self.fail_link()
        self.recorder.record_event("minority", start=start, urls=self.cluster.get_urls(ids))
        self.inject_fault("heal")

    def restart_with_rollback(self, ids, fault="reboot"):
        for url in self.cluster.get_urls(ids):
            self.recorder.record_event("rollback", url=url)
        self.inject_fault(fault, ids)

    def wipe_disks(self):
        ids = self.pick_minority()
        self.inject_fault("wipe-disk", ids)
        self.restart_with_rollback(ids)

    def restore_old_disks(self):
        for fault in ("reboot", "restart"):
            self.expect_readiness("before a rollback")
            self.roll_back_minority(fault)

    def roll_back_minority(self, fault):
        ids = self.pick_minority()
        disk_copies = self.copy_disks(ids)
        time.sleep(2)
        self.restore_disks(disk_copies)
        self.restart_with_rollback(ids, fault)

    def copy_disks(self, ids):
        self.inject_fault("pause", ids)
        disk_copies = {each: self.cluster.copy_disk(each) for each in ids}
        self.inject_fault("resume", ids)
        return disk_copies

    def restore_disks(self, disk_copies):
        """Kills the controllers, and replaces their data directories."""
        self.inject_fault("kill", list(disk_copies))
        for controller_id, disk_copy in disk_copies.items():
            self.cluster.restore_disk(controller_id, disk_copy)

    def damage_disk(self, controller_id):
        """Kills the controller, and damages its manifest, or all of its segments and snapshots."""
        self.inject_fault("kill", [controller_id])
        directory = pathlib.Path(self.cluster.controllers[controller_id]["data_directory"])
        damage = self.generator.choice(["flip_manifest", "flip_content", "delete_content"])
        for file in (
            [directory / "manifest"]
            if damage == "flip_manifest"
            else [*directory.glob("segment-*"), *directory.glob("snapshot-*")]
        ):
            if damage == "delete_content":
                file.unlink()
            elif file.stat().st_size > 30:
                flip_byte(file, self.generator.randrange(8, 30))
        report = self.cluster.run_launcher("verify", directory, "--json", check=False)
        self.recorder.record_expectation(
            f"verify reports {damage}", json.loads(report.stdout)["condition"], "CORRUPT", controller_id
        )

    def corrupt_disks(self):
        ids = self.pick_minority()
        for controller_id in ids:
            self.damage_disk(controller_id)
        self.restart_with_rollback(ids)

    def wipe_newest_copy(self):
        self.hide_newest_copies(lambda controller_id: self.inject_fault("wipe-disk", [controller_id]))

    def corrupt_newest_copy(self):
        self.hide_newest_copies(self.damage_disk)

    def hide_newest_copies(self, destroy_disk):
        """Leaves a majority running in which no disk holds the newest writes: it must not answer."""
        lagging = self.pick_minority()
        destroyed, *holders = self.list_others(lagging)
        self.inject_fault("partition", lagging)
        self.lower_quorums_without(lagging)
        self.inject_fault("pause", holders)
        destroy_disk(destroyed)
        self.inject_fault("heal")
        self.restart_with_rollback([destroyed])
        time.sleep(6)
        self.inject_fault("resume", holders)

    def slow_disks(self):
        """Delays the syncs of a part of every majority. Writes must continue, also after an election."""
        killed = self.find_leader()
        ids = self.generator.sample(self.list_others([killed]), len(self.ids) - self.majority + 1)
        faults = [self.get_process_faults(each) for each in ids]
        for entry in faults:
            entry.sync_delay_us = 400_000
        start = get_time()
        time.sleep(4)
        self.inject_fault("kill", [killed])
        self.lower_quorums_without([killed])
        self.recorder.record_event("slow_disks", start=start, delay_seconds=0.4)
        for entry in faults:
            entry.sync_delay_us = 0
        self.inject_fault("restart", [killed])
        self.recorder.record_expectation(
            "the controllers' syncs were delayed", [entry.has_delayed_sync for entry in faults], [1] * len(ids)
        )

    def step_clocks(self):
        """Steps the wall clocks both ways, by 10 ms to 12 days, during a link failure and a partition."""
        faults = [self.get_process_faults(each) for each in self.ids]
        steps = [
            (entry, self.generator.choice([-1, 1]) * round(10 ** self.generator.uniform(4, 12)))
            for _ in range(20)
            for entry in self.generator.sample(faults, len(faults))
        ]
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            other_faults = pool.submit(lambda: (self.fail_link(), self.partition_minority()))
            for entry, step_us in itertools.takewhile(lambda _: not other_faults.done(), steps):
                entry.clock_offset_us += step_us
                time.sleep(0.3)
            other_faults.result()
        for entry in faults:
            entry.clock_offset_us = 0
        self.recorder.record_expectation(
            "the controllers read the offset clocks", [entry.has_offset_clock for entry in faults], [1] * len(faults)
        )

    def change_members(self):
        membership.change_members(self)

    def abandon_writes(self):
        api_scenarios.abandon_writes(self)

    def partition_views(self):
        api_scenarios.partition_views(self)

    def restart_all(self):
        self.inject_fault("kill", self.ids)
        self.inject_fault("restart", self.ids)

    def reboot_all(self):
        self.inject_fault("reboot", self.ids)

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
