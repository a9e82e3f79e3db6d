"""Scenarios in which copied disks or a copied host could form a second quorum. The cluster grows from 3 to 9."""

import time

import api_scenarios
import membership
from harness.waiting import get_time, wait_until
from scenarios import FaultScenarios

# Longer than the discovery of peers and an election take.
OBSERVATION_SECONDS = 5
INITIAL_SIZES = {
    "clone_follower": 3,
    "revive_old_membership": 3,
    "restart_bare_majority": 7,
    "roll_back_added_members": 7,
}


class RollbackScenarios(FaultScenarios):
    NAMES = tuple(INITIAL_SIZES)

    @staticmethod
    def get_initial_size(names, _requested_size):
        return INITIAL_SIZES[names[0]]

    def order_scenarios(self, names):
        return names

    def run_until(self, _deadline, names):
        """Runs each scenario once, since each needs the size that its predecessor leaves."""
        return super().run_until(0, names)

    def grow_cluster(self, size):
        new_ids = [membership.start_new_controller(self.cluster, self.recorder) for _ in range(len(self.ids), size)]
        for controller_id in new_ids:
            membership.add_controller(self.cluster, self.recorder, controller_id)
            self.ids.append(controller_id)
        return new_ids

    def reserve_permanently(self, ids):
        api_scenarios.write_until_decided(
            self,
            ids,
            "reserve",
            f"members-{len(self.ids)}",
            api_scenarios.create_request(self.cluster, 1),
            permanent=True,
        )

    def observe_controllers(self, urls):
        """Waits for the processes at `urls` to start, and then asks them for decisions."""
        self.recorder.record_expectation(
            "the processes start",
            wait_until(
                lambda: all(self.recorder.read_path("health", url, "/healthz")["outcome"] == "OK" for url in urls), 60
            ),
            True,
            urls,
        )
        deadline = get_time() + OBSERVATION_SECONDS
        while get_time() < deadline:
            self.recorder.call_reservation("release", urls[int(get_time()) % len(urls)], f"absent-{get_time()}")
            time.sleep(0.1)

    def expect_problem(self, urls, text):
        for url in urls:
            is_reported = wait_until(lambda: any(text in each for each in self.read_problems(url)), 30)
            self.recorder.record_expectation(f"the status reports {text}", is_reported, True, self.read_problems(url))

    def clone_follower(self):
        """Starts a copy of a follower's host, and then cuts {leader, original} from {third, copy}."""
        self.pin_quorums(self.ids, self.majority)
        leader = self.find_leader()
        original, third = self.generator.sample(self.list_others([leader]), 2)
        self.inject_fault("pause", [original])
        clone = self.cluster.clone_host(original)
        self.inject_fault("resume", [original])
        # A partition of `local` separates ids, so the third controller needs another one than the original.
        third_host = self.cluster.create_sibling("third")
        (third_host.directory / third).symlink_to(self.cluster.directory / third)
        hosts = {original: clone, third: third_host}
        urls = [host.get_urls([controller_id])[0] for controller_id, host in hosts.items()]
        self.inject_fault("kill", [third])
        self.recorder.urls.append(urls[0])
        try:
            third_host.inject_fault(self.recorder, "restart", [third])
            self.expect_readiness("before the copy starts")
            clone.inject_fault(self.recorder, "restart", [original])
            self.expect_problem(self.cluster.get_urls([leader, third]), f"two processes run as {original}")
            self.inject_fault("partition", [third])
            for host in hosts.values():
                host.inject_fault(self.recorder, "partition", [leader])
            start = get_time()
            self.observe_controllers(urls)
            self.lower_quorums_without([third])
            self.recorder.record_event("minority", start=start, urls=urls)
            for host in (self.cluster, *hosts.values()):
                host.inject_fault(self.recorder, "heal")
            time.sleep(2)
        finally:
            self.recorder.urls.remove(urls[0])
            for controller_id, host in hosts.items():
                host.inject_fault(self.recorder, "kill", [controller_id])
        # The original has exited if the copy replaced it after the partition.
        self.inject_fault("restart", [original, third])

    def revive_old_membership(self):
        """Grows to 7, and restarts the first 3 members behind a partition, with their disks from before."""
        old_ids = list(self.ids)
        disk_copies = self.copy_disks(old_ids)
        self.grow_cluster(7)
        self.reserve_permanently(self.ids)
        self.restore_disks(disk_copies)
        self.inject_fault("partition", old_ids)
        start = get_time()
        self.restart_with_rollback(old_ids)
        self.lower_quorums_without(old_ids)
        self.observe_controllers(self.cluster.get_urls(old_ids))
        self.expect_problem(self.cluster.get_urls(old_ids), "older than the membership")
        self.recorder.record_event("minority", start=start, urls=self.cluster.get_urls(old_ids))
        self.inject_fault("heal")

    def restart_bare_majority(self):
        """With 3 of 7 dead, a restarted process counts at once. After a reboot, each status names the remedy."""
        self.grow_cluster(7)
        dead_ids = self.pick_minority()
        survivors = self.list_others(dead_ids)
        self.inject_fault("kill", dead_ids)
        self.inject_fault("restart", self.generator.sample(survivors, self.generator.randint(1, 4)))
        self.lower_quorums_without(dead_ids)
        self.inject_fault("reboot", self.generator.sample(survivors, 1))
        self.expect_problem(self.cluster.get_urls(survivors), "accept-disks")
        self.inject_fault("restart", dead_ids)

    def roll_back_added_members(self):
        """With 3 of 7 dead, adds 2 members. The 7 then return without that change while a new one is paused."""
        self.grow_cluster(7)
        old_ids, dead_ids = list(self.ids), self.pick_minority()
        survivors = self.list_others(dead_ids)
        self.inject_fault("kill", dead_ids)
        disk_copies = self.copy_disks(survivors)
        paused_ids = self.generator.sample(self.grow_cluster(9), 1)
        self.reserve_permanently(survivors)
        self.restore_disks(disk_copies)
        self.inject_fault("pause", paused_ids)
        self.restart_with_rollback(survivors)
        self.inject_fault("restart", dead_ids)
        self.observe_controllers(self.cluster.get_urls(old_ids))
        self.inject_fault("resume", paused_ids)
