"""Clients that each are the only writer of one link direction, and so know its bookings and revisions."""

import collections
import concurrent.futures
import itertools
import random

import watches
from harness.waiting import get_time, wait_until
from linearizability import DECISIVE_OUTCOMES

PREFIX = "exclusive-"
LINK_COUNT = 6
CAPACITY_MBPS = 1000
OBSERVATION_TIMEOUT_SECONDS = 2


def add_links(topology):
    """Returns `topology` with isolated pairs of switches, whose two ends are in different regions."""
    nodes = [
        {"id": f"{PREFIX}{index}", "dpid": 8000 + index, "region": f"region{index % 3}"}
        for index in range(2 * LINK_COUNT)
    ]
    links = [
        {
            "source": source["id"],
            "target": target["id"],
            "source_port": 1,
            "target_port": 1,
            "capacity_mbps": CAPACITY_MBPS,
            "delay_us": 1,
        }
        for source, target in zip(nodes[::2], nodes[1::2])
    ]
    return {"nodes": topology["nodes"] + nodes, "links": topology["links"] + links}


class ExclusiveWriter:
    """Fills, shrinks and frees its link direction, and sends each call to a random controller.

    Its events have these additional fields:
    - `exclusive`: the call belongs to an id whose writes are sequential.
    - `repeated`: the write repeats a request_id that has already succeeded.
    - `must_fit`: earlier replies have reported the bandwidth of this reserve as free.
    - `expected_mbps`, `write_start`: the booking that the last write confirmed, and when that write began.
    """

    def __init__(self, recorder, link, prefix, stopped):
        self.recorder = recorder
        self.link = link
        self.stopped = stopped
        self.ids = [f"{prefix}{link['source']}-{index}" for index in range(2)]
        self.is_link_free = False
        self.successful_writes = collections.deque(maxlen=12)
        self.delay_bounds = itertools.count(1)
        self.pool = concurrent.futures.ThreadPoolExecutor(32)

    def run_cycle(self, generator, _url, _session):
        first_id, second_id = self.ids
        write = self.reserve_bandwidth(first_id, CAPACITY_MBPS, self.is_link_free)
        self.is_link_free, confirmed_mbps = False, None
        for bandwidth_mbps in sorted(generator.sample(range(1, CAPACITY_MBPS), 2), reverse=True):
            if write["outcome"] != "OK":
                break
            self.observe_write(write, generator)
            write = self.write_until_decided(
                "resize",
                first_id,
                {
                    "bandwidth_mbps": bandwidth_mbps,
                    "wait_for": "INSTALLED" if generator.randrange(5) else "COMMITTED",
                    **create_guard(write, generator),
                },
            )
            if write["reply"].get("state") == "INSTALLED":
                confirmed_mbps = bandwidth_mbps
        if write["outcome"] != "OK":
            self.write_until_decided("release", first_id, {})
            return 0.1
        if confirmed_mbps == bandwidth_mbps and generator.random() < 0.5:
            self.read_link(bandwidth_mbps, write)
        second = self.reserve_bandwidth(
            second_id, CAPACITY_MBPS - (confirmed_mbps or bandwidth_mbps), must_fit=bool(confirmed_mbps)
        )
        releases = [self.write_until_decided("release", second_id, {})] if second["outcome"] == "OK" else []
        releases.append(self.write_until_decided("release", first_id, create_guard(write, generator)))
        self.is_link_free = all(release["reply"].get("confirmed") for release in releases)
        if self.is_link_free and generator.random() < 0.5:
            self.pool.submit(self.repeat_write, releases[-1])
            self.read_link(0, releases[-1])
        return 0

    def choose_url(self):
        return random.choice(self.recorder.urls)

    def reserve_bandwidth(self, reservation_id, bandwidth_mbps, must_fit):
        return self.write_until_decided(
            "reserve",
            reservation_id,
            {
                "source": self.link["source"],
                "destination": self.link["target"],
                "bandwidth_mbps": bandwidth_mbps,
                "max_delay_us": next(self.delay_bounds),
            },
            must_fit=must_fit,
        )

    def write_until_decided(self, op, reservation_id, request, **fields):
        """Follows the retry rules of docs/api.md. Returns the last attempt."""
        request, first_start = {**request, "request_id": random.randrange(1, 2**64)}, get_time()
        while True:
            event = self.recorder.call_reservation(
                op, self.choose_url(), reservation_id, request, exclusive=True, first_start=first_start, **fields
            )
            if event["outcome"] == "OK":
                self.successful_writes.append(event)
            if event["outcome"] == "REVISION_MISMATCH":
                event["history"] = self.read_history(reservation_id)
            if event["outcome"] in DECISIVE_OUTCOMES:
                return event
            if self.stopped.wait(0.05):
                raise WorkloadStopped
            request = {**request, "retry_age_ms": get_age_ms(event)}

    def read_history(self, reservation_id):
        """Returns the revision, kind and cause of the last events of the id."""
        events = wait_until(
            lambda: self.recorder.read_path(
                "events",
                self.choose_url(),
                f"/v1/reservations/{reservation_id}/history",
                {"newest_first": "true", "page_size": 4},
            )["reply"].get("events"),
            60,
        )
        return [[event["revision"], event["kind"], event["cause"]] for event in events or []]

    def repeat_write(self, write):
        return self.recorder.call_reservation(
            write["op"],
            self.choose_url(),
            write["id"],
            {**write["request"], "retry_age_ms": get_age_ms(write), "wait_for": "COMMITTED"},
            exclusive=True,
            repeated=True,
        )

    def observe_write(self, write, generator):
        """Starts calls that must agree with the reply of `write`, and returns when a get has succeeded."""
        reads = [
            self.pool.submit(self.recorder.call_reservation, "get", url, write["id"], exclusive=True)
            for url in generator.sample(self.recorder.urls, 3)
        ]
        self.pool.submit(
            *generator.choice(
                [
                    (self.repeat_write, write),
                    (self.repeat_write, write),
                    *((self.repeat_write, each) for each in generator.choices(self.successful_writes, k=4)),
                    (self.recorder.read_path, "page", self.choose_url(), "/v1/reservations", {"page_size": 200}),
                    (watches.read_full_state, self.recorder, self.choose_url(), self.ids),
                ]
            )
        )
        try:
            any(
                read.result()["outcome"] == "OK"
                for read in concurrent.futures.as_completed(reads, OBSERVATION_TIMEOUT_SECONDS)
            )
        except concurrent.futures.TimeoutError:
            pass  # The reads continue, and are recorded when they end.

    def read_link(self, expected_mbps, write):
        self.recorder.read_path(
            "links",
            self.choose_url(),
            "/v1/links",
            {"switch": self.link["source"], "port": self.link["source_port"]},
            expected_mbps=expected_mbps,
            write_start=write["first_start"],
        )


class WorkloadStopped(Exception):
    """Ends a client whose last write is undecided, since its next write would not be sequential."""


def create_guard(write, generator):
    """Returns an expected_revision for two of three writes. The others show whether a repetition takes effect."""
    return {"expected_revision": write["reply"]["revision"]} if generator.randrange(3) else {}


def get_age_ms(write):
    return 1 + int(1000 * (get_time() - write["first_start"]))
