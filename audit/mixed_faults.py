"""Scenarios on a cluster with TLS and tokens: a revocation, and a seeded mix of overlapping faults."""

import concurrent.futures
import json
import shutil
import time

import membership
from harness.waiting import get_time, wait_until
from rollback_scenarios import OBSERVATION_SECONDS
from scenarios import FaultScenarios

FAULTS_PER_ROUND = 6
MIN_MEMBER_COUNT, MAX_MEMBER_COUNT = 3, 7
# An emulated switch connects to three of the initial members, and needs one of them as its owner.
MAX_REMOVED_INITIAL_COUNT = 2


def read_record_index(directory):
    """Returns the log index in the membership record of a controller's directory, or 0."""
    file = directory / "membership.json"
    return json.loads(file.read_text())["index"] if file.exists() else 0


class MixedFaultScenarios(FaultScenarios):
    """Stays within the assumptions of docs/guarantees.md. Removed controllers keep running and get faults too."""

    NAMES = ("revoke_token", "mix_faults")
    USES_TLS = True

    def __init__(self, cluster, recorder, generator, fault_table):
        super().__init__(cluster, recorder, generator, fault_table)
        self.initial_ids = list(self.ids)
        self.removed_ids = []
        # {index of a membership record: {member id: copy of its disk at that time}}
        self.memberships = {}

    def run_until(self, deadline, names):
        """Only the mix is repeated, since a token can be revoked once."""
        has_recovered = all(
            FaultScenarios.run_until(self, deadline if name == "mix_faults" else 0, [name]) for name in names
        )
        for controller_id in self.removed_ids:
            membership.stop_controller(self.cluster, self.recorder, controller_id)
        return has_recovered

    def revoke_token(self):
        """Revokes a token of tokens.json. A minority returns behind a partition, with one empty disk and old ones."""
        name, url = "reader", self.cluster.get_urls(self.ids)[0]
        path = f"/v1/tokens/{name}"
        secret = (self.cluster.directory / "client" / f"{name}.token").read_text().strip()

        def expect_outcome(ids, expected):
            def read_outcomes():
                return {
                    self.recorder.read_path("status", each, "/v1/status", token=secret, token_name=name)["outcome"]
                    for each in self.cluster.get_urls(ids)
                }

            self.recorder.record_expectation(
                f"the token gets {expected}", wait_until(lambda: read_outcomes() == {expected}, 60), True, ids
            )

        expect_outcome(self.ids, "OK")
        ids = self.pick_minority()
        disk_copies = self.copy_disks(ids)
        self.lower_quorums_without([])
        self.expect_readiness("before the revocation")
        revocation = self.recorder.send_request("revoke_token", url, "DELETE", path, id=name)
        self.recorder.record_expectation("the revocation succeeds", revocation["outcome"], "OK", revocation)
        self.restore_disks(disk_copies)
        self.inject_fault("wipe-disk", ids[:1])
        self.inject_fault("partition", ids)
        self.restart_with_rollback(ids)
        expect_outcome(ids, "NO_QUORUM")
        self.inject_fault("heal")
        expect_outcome(self.ids, "UNAUTHENTICATED")

    def mix_faults(self):
        """May restore an earlier membership. Then injects random faults around one membership change."""
        index = max(read_record_index(self.cluster.directory / each) for each in self.ids)
        self.memberships[index] = self.copy_disks(self.ids)
        if len(self.memberships) > 2 and self.generator.random() < 0.6:
            FaultRound(self, self.ids).revive_membership()
            if not self.expect_readiness("after an earlier membership was restored"):
                return
        changed_id, new_ids, arguments = self.choose_change()
        faults = FaultRound(self, new_ids)
        change_step = self.generator.randrange(FAULTS_PER_ROUND // 2)
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            for step in range(FAULTS_PER_ROUND):
                if step == change_step:
                    change = pool.submit(self.cluster.run_command, *arguments, check=False)
                time.sleep(self.generator.uniform(0, 1))
                faults.inject_random_fault()
            time.sleep(self.generator.uniform(1, 4))
            faults.end_faults()
            if change.result().returncode:
                membership.repeat_command(self.cluster, self.recorder, *arguments, first_result=change.result())
        self.removed_ids = sorted({*self.removed_ids, changed_id} - set(new_ids))
        self.ids = new_ids
        for url in self.cluster.get_urls(self.ids):
            membership.expect_members(self.recorder, url, self.ids)
        self.lower_quorums_without([])

    def choose_change(self):
        """Returns the added or removed id, the new members, and the arguments of the command."""
        if self.generator.uniform(MIN_MEMBER_COUNT, MAX_MEMBER_COUNT) < len(self.ids):
            keeps_initial = len(set(self.initial_ids) - set(self.ids)) >= MAX_REMOVED_INITIAL_COUNT
            removed = self.generator.choice(self.list_others(self.initial_ids if keeps_initial else []) or [None])
            if removed:
                return removed, self.list_others([removed]), ["remove-controller", removed]
        if self.generator.randrange(6) < len(self.removed_ids):
            added = self.generator.choice(self.removed_ids)
        else:
            added = membership.start_new_controller(self.cluster, self.recorder)
        return added, [*self.ids, added], ["add-controller", self.cluster.directory / added / "config.json"]


class FaultRound:
    """The faults in effect while the members change to `new_ids`. All members are confirmed at its start."""

    def __init__(self, scenarios, new_ids):
        self.scenarios = scenarios
        self.cluster = scenarios.cluster
        self.generator = scenarios.generator
        self.member_sets = [set(scenarios.ids), set(new_ids)]
        self.ids = sorted({*scenarios.ids, *new_ids, *scenarios.removed_ids})
        self.rolled_back_ids = set()
        self.dead_ids = set()
        self.hung_processes = []
        self.isolated_ids = set()
        self.partition_start = 0

    def inject_random_fault(self):
        inject = self.generator.choice(
            [
                self.roll_back_disks,
                self.roll_back_disks,
                self.roll_back_disks,
                self.restart_processes,
                self.restart_processes,
                self.kill_processes,
                self.pause_processes,
                self.hang_disks,
                self.start_partition,
                self.start_partition,
            ]
        )
        ids = self.generator.sample(self.ids, self.generator.choice([1, 1, 2, len(self.ids) // 2 + 1]))
        print(f"    {inject.__name__} {' '.join(ids)}", flush=True)
        inject(ids)

    def end_faults(self):
        self.end_partition()
        self.scenarios.inject_fault("resume", [each for each in self.ids if each not in self.dead_ids])
        for entry in self.hung_processes:
            entry.is_disk_hung = 0
        if self.dead_ids:
            self.restart_processes(sorted(self.dead_ids))

    def restart_processes(self, ids):
        self.scenarios.inject_fault(self.generator.choice(["restart", "restart", "reboot"]), ids)
        self.dead_ids -= set(ids)

    def kill_processes(self, ids):
        self.scenarios.inject_fault("kill", ids)
        self.dead_ids |= set(ids)

    def pause_processes(self, ids):
        if running_ids := [each for each in ids if each not in self.dead_ids]:
            self.scenarios.inject_fault("pause", running_ids)

    def hang_disks(self, ids):
        self.scenarios.recorder.record_event("fault", fault="hang-disk", ids=ids)
        for controller_id in set(ids) - self.dead_ids:
            self.hung_processes.append(self.scenarios.get_process_faults(controller_id))
            self.hung_processes[-1].is_disk_hung = 1

    def start_partition(self, ids):
        self.end_partition()
        self.scenarios.inject_fault("partition", ids)
        self.isolated_ids, self.partition_start = set(ids), get_time()

    def end_partition(self):
        if not self.isolated_ids:
            return
        for side in (self.isolated_ids, set(self.ids) - self.isolated_ids):
            if side and all(2 * len(side & members) <= len(members) for members in self.member_sets):
                self.scenarios.recorder.record_event(
                    "minority", start=self.partition_start, urls=self.cluster.get_urls(side), is_majority_faulty=True
                )
        self.scenarios.inject_fault("heal")
        self.isolated_ids = set()

    def revive_membership(self):
        """Cuts the members of an earlier membership off, and restores as many of their disks as is tolerated."""
        earlier = list(self.scenarios.memberships.values())[:-1]
        disk_copies = min(self.generator.choices(earlier, k=3), key=lambda ids: len(self.member_sets[1] & set(ids)))
        print(f"    revive_membership {' '.join(disk_copies)}", flush=True)
        self.start_partition(list(disk_copies))
        self.kill_processes(list(disk_copies))
        self.roll_back_disks(list(disk_copies), disk_copies)
        time.sleep(OBSERVATION_SECONDS)
        self.end_faults()

    def roll_back_disks(self, ids, disk_copies=None):
        """Gives each controller an old or empty disk, while at most a minority of the members has one."""
        for controller_id in ids:
            candidates = [each[controller_id] for each in self.scenarios.memberships.values() if controller_id in each]
            disk_copy = disk_copies[controller_id] if disk_copies else self.generator.choice([None, *candidates[-3:]])
            loses_record, fault = self.generator.random() < 0.5, self.generator.choice(["restart", "reboot", "reboot"])
            if any(
                2 * len((self.rolled_back_ids | {controller_id}) & members) >= len(members)
                for members in self.member_sets
            ):
                continue
            self.rolled_back_ids.add(controller_id)
            if disk_copy:
                self.scenarios.restore_disks({controller_id: disk_copy})
            else:
                self.scenarios.inject_fault("wipe-disk", [controller_id])
            loses_record = loses_record and self.can_lose_record(controller_id)
            if loses_record:
                record = self.cluster.directory / controller_id / "membership.json"
                record.unlink(missing_ok=True)
                if disk_copy and read_record_index(disk_copy):
                    shutil.copy(disk_copy / record.name, record)
            self.scenarios.recorder.record_event(
                "fault", fault="old-disk" if disk_copy else "empty-disk", ids=[controller_id], loses_record=loses_record
            )
            self.scenarios.restart_with_rollback([controller_id], fault)
            self.dead_ids.discard(controller_id)

    def can_lose_record(self, controller_id):
        """Each majority of an earlier membership must keep a membership record of a later one."""
        return all(
            2 * sum(each == controller_id or read_record_index(self.cluster.directory / each) <= index for each in ids)
            <= len(ids)
            for index, ids in sorted(self.scenarios.memberships.items())[:-1]
        )
