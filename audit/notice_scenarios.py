"""Faults between an installation and its logged confirmation, and between a proposal and its decision."""

import concurrent.futures
import time

import exclusive_links
from api_scenarios import create_request
from harness.waiting import get_time, wait_until
from scenarios import FaultScenarios

# Every commit takes at least this long, so a fault or a read often falls between an installation and its confirmation.
SYNC_DELAY_US = 60_000
# Above the limit on the writes that one of five controllers starts (docs/api.md, "Overload").
BURST_CALL_COUNT = 3000
# With this delay, the end of a burst waits in the queue for longer than QUEUE_TIMEOUT_SECONDS.
BURST_SYNC_DELAY_US = 400_000
QUEUE_TIMEOUT_SECONDS = 2


class NoticeScenarios(FaultScenarios):
    """Runs with the clients of exclusive_links.py, for which every controller is an origin."""

    NAMES = (
        "partition_owner",
        "partition_owner_and_leader",
        "kill_owner_and_leader",
        "pause_owner_and_leader",
        "transfer_leadership",
        "overload_origin",
    )
    HAS_EXCLUSIVE_LINKS = True

    def set_sync_delay(self, delay_us):
        for controller_id in self.ids:
            self.get_process_faults(controller_id).sync_delay_us = delay_us

    def prepare_fault(self, includes_leader):
        """Delays all syncs. Returns a largest minority that prefers the owners of ingress switches."""
        self.set_sync_delay(SYNC_DELAY_US)
        time.sleep(0.5)
        owners = {
            self.recorder.read_owner(self.recorder.urls[0], node["id"])["reply"].get("controller")
            for node in self.cluster.topology["nodes"]
            if node["id"].startswith(exclusive_links.PREFIX)
        }
        leader = self.find_leader()
        followers = sorted(self.list_others([leader]), key=lambda each: (each not in owners, self.generator.random()))
        return ([leader] * includes_leader + followers)[: len(self.ids) - self.majority]

    def partition_controllers(self, ids):
        self.inject_fault("partition", ids, 0.3)
        start = get_time()
        self.lower_quorums_without(ids)
        self.recorder.record_event("minority", start=start, urls=self.cluster.get_urls(ids))
        self.inject_fault("heal")

    def partition_owner(self):
        self.partition_controllers(self.prepare_fault(includes_leader=False))

    def partition_owner_and_leader(self):
        self.partition_controllers(self.prepare_fault(includes_leader=True))

    def interrupt_owner_and_leader(self, fault, repair):
        ids = self.prepare_fault(includes_leader=True)
        self.inject_fault(fault, ids)
        self.lower_quorums_without(ids)
        self.inject_fault(repair, ids)

    def kill_owner_and_leader(self):
        self.interrupt_owner_and_leader("kill", "restart")

    def pause_owner_and_leader(self):
        self.interrupt_owner_and_leader("pause", "resume")

    def transfer_leadership(self):
        """A drain moves the leadership and the leader's switches."""
        self.set_sync_delay(SYNC_DELAY_US)
        # A drain is refused while a pinned write quorum needs the member.
        self.pin_quorums(self.ids, self.generator.randrange(self.majority, len(self.ids)))
        (url,) = self.cluster.get_urls([self.find_leader()])
        for request in ({}, {"cancel": True}):
            self.recorder.record_expectation(
                f"the drain request {request} succeeds",
                wait_until(lambda: self.recorder.call_grpc("drain", url, request)["outcome"] == "OK", 60),
                True,
            )

    def overload_origin(self):
        """Sends a burst of reserves to a follower while syncs are slow, and then replaces the leader."""
        leader = self.find_leader()
        (url,) = self.cluster.get_urls([self.generator.choice(self.list_others([leader]))])
        prefix = f"burst-{self.generator.getrandbits(32)}-"
        ids = [f"{prefix}{index}" for index in range(BURST_CALL_COUNT)]
        self.pin_quorums(self.ids, self.majority)
        self.set_sync_delay(BURST_SYNC_DELAY_US)
        time.sleep(1.5)
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            burst = pool.submit(self.recorder.call_concurrently, "reserve", url, ids, create_request(self.cluster, 1))
            time.sleep(QUEUE_TIMEOUT_SECONDS + 1)
            self.set_sync_delay(0)
            self.partition_controllers([leader])
            burst.result()
        self.expect_readiness("after the burst")
        self.recorder.call_concurrently("release", url, ids, {})
