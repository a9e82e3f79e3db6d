"""Scripted uses of a healthy local cluster, each with an exact expected result."""

import concurrent.futures
import json
import time

import checks
import interface_probes
import oracle
from harness import recording_switch
from harness.client import Recorder
from harness.topology import get_direction, index_directions
from harness.waiting import get_time, wait_until
from paths import find_minimum_delay, list_path_directions


def run_probes(cluster, generator, grpc_client):
    """Returns the expectation events; the probes leave the cluster empty and its inventory unchanged."""
    recorder = Recorder(cluster.get_urls(), grpc_client=grpc_client)
    probes = Probes(cluster, recorder, generator)
    fault_probes = (probes.delay_first_attempts, interface_probes.probe_benchmark_files)

    def run_probe(probe, *arguments):
        print(f"probe: {probe.__name__}", flush=True)
        start = get_time()
        probe(*arguments)
        probes.release_all()
        if probe not in fault_probes:
            recorder.record_event("healthy", start=start, urls=cluster.get_urls())

    for probe in (
        probes.compare_with_oracle,
        probes.race_for_last_capacity,
        probes.repeat_requests,
        probes.delay_first_attempts,
        probes.page_during_writes,
        probes.change_inventory_under_load,
        probes.raise_delay_with_detour,
    ):
        run_probe(probe)
    recorder.grpc_client = None  # The remaining probes concern the HTTP names and the command line.
    for probe in interface_probes.PROBES:
        run_probe(probe, probes)
    recorder.record_expectation(
        "probes without faults get complete replies",
        [event for holds, event in checks.check_replies(recorder.events) if not holds],
        [],
    )
    return [event for event in recorder.events if event["op"] == "expectation"]


def trace_reservations(cluster, recorder, generator):
    """A packet of an INSTALLED reservation must follow its committed path."""
    listing = recorder.list_reservations(lambda: recorder.urls[0], 10000)
    installed = [
        each
        for each in (listing["reply"]["reservations"] if listing else [])
        if each["state"] == "INSTALLED" and not each["id"].startswith(recording_switch.PREFIX)
    ]
    for reservation in generator.sample(installed, min(8, len(installed))):
        trace_path(cluster, recorder, reservation, "path")
        if reservation.get("standby_path"):
            trace_path(cluster, recorder, reservation, "standby_path", "--standby")


def trace_path(cluster, recorder, reservation, field, *options):
    """The trace of a standby path starts at its second switch."""
    first_index = 0 if field == "path" else 1

    def trace_unchanged_reservation():
        """Returns None if the reservation moved meanwhile, as it does when it returns to a better route."""
        before = recorder.call_reservation("get", recorder.urls[0], reservation["id"])["reply"]
        output = cluster.run_command("trace", reservation["id"], "--json", *options, check=False).stdout
        after = recorder.call_reservation("get", recorder.urls[0], reservation["id"])["reply"]
        # A move is make before break, so it excuses no other state.
        states = {before.get("state"), after.get("state")} - {"INSTALLED", "COMMITTED"}
        recorder.record_expectation("a traced reservation keeps a path", list(states), [], [before, after])
        return (
            (before, output)
            if before.get("state") == "INSTALLED" and before["revision"] == after.get("revision")
            else None
        )

    result = wait_until(trace_unchanged_reservation, 60)
    recorder.record_expectation("a traced reservation stays INSTALLED", bool(result), True, reservation)
    if not result:
        return
    reservation, trace = result[0], json.loads(result[1])
    recorder.record_expectation(
        f"the switches forward along the committed {field}",
        [trace.get("outcome"), [[hop["switch"], hop["out_port"]] for hop in trace.get("hops", [])]],
        ["DELIVERED", [[hop["switch"], hop["out_port"]] for hop in reservation[field][first_index:]]],
        trace,
    )
    if reservation.get("bidirectional"):
        reverse = trace.get("reverse", {})
        recorder.record_expectation(
            "the reverse direction takes the same links",
            [reverse.get("outcome"), [[hop["switch"], hop["out_port"]] for hop in reverse.get("hops", [])]],
            ["DELIVERED", [[hop["switch"], hop["in_port"]] for hop in reservation[field][::-1][first_index:]]],
            trace,
        )


def map_concurrently(function, items):
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        return list(pool.map(function, items))


class Probes:
    def __init__(self, cluster, recorder, generator):
        self.cluster = cluster
        self.recorder = recorder
        self.generator = generator
        self.expect_equal = recorder.record_expectation
        self.directions = index_directions(cluster.topology)
        self.link = cluster.topology["links"][5]

    def choose_url(self):
        return self.generator.choice(self.recorder.urls)

    def call_reservation(self, op, reservation_id, request=None):
        return self.recorder.call_reservation(op, self.choose_url(), reservation_id, request)

    def send_request(self, method, path, request=None):
        return self.recorder.send_request("probe", self.choose_url(), method, path, request)

    def list_reservations(self, page_size=10000):
        return self.recorder.list_reservations(self.choose_url, page_size)["reply"]["reservations"]

    def release_all(self):
        map_concurrently(lambda each: self.call_reservation("release", each["id"]), self.list_reservations())
        self.expect_equal(
            "releases free all bandwidth at once",
            [
                link
                for link in self.send_request("GET", "/v1/links")["reply"]["links"]
                if link["reserved_mbps"] or link["retiring_mbps"]
            ],
            [],
        )

    def create_request(self, bandwidth_mbps=1, **fields):
        """Returns a request between the ends of self.link, with a delay bound that any path meets."""
        return {
            "source": self.link["source"],
            "destination": self.link["target"],
            "bandwidth_mbps": bandwidth_mbps,
            "max_delay_us": 100000,
            **fields,
        }

    def compare_with_oracle(self):
        oracle.PathOracle(self).run_requests()

    def race_for_last_capacity(self):
        """Concurrent requests fill the fastest link exactly: no overbooking and no wrong refusal."""
        link = min(self.directions.values(), key=lambda each: each["delay_us"])
        capacity_mbps = sum(
            each["capacity_mbps"]
            for each in self.directions.values()
            if all(each[field] == link[field] for field in ("source", "target", "delay_us"))
        )
        request = {
            "source": link["source"],
            "destination": link["target"],
            "bandwidth_mbps": 250,
            "max_delay_us": link["delay_us"],
        }
        for _ in range(3):
            outcomes = map_concurrently(
                lambda index: self.call_reservation("reserve", f"last-{index}", request)["outcome"], range(48)
            )
            fitting_count = capacity_mbps // 250
            self.expect_equal(
                "racing requests fill the link exactly",
                [outcomes.count("OK"), outcomes.count("NO_CAPACITY")],
                [fitting_count, 48 - fitting_count],
            )
            self.release_all()

    def repeat_requests(self):
        for request_id in (0, 77):
            request = self.create_request(100, request_id=request_id)
            events = map_concurrently(
                lambda url: self.recorder.call_reservation("reserve", url, "repeated", request), self.recorder.urls
            )
            self.expect_equal(
                "concurrent repeats return one reservation",
                [event["reply"] for event in events],
                [events[0]["reply"]] * len(events),
            )
            self.expect_equal(
                "another body is refused",
                self.call_reservation("reserve", "repeated", self.create_request(101))["outcome"],
                "ALREADY_EXISTS",
            )
            self.expect_equal(
                "a repeated release",
                [self.call_reservation("release", "repeated")["outcome"] for _ in range(2)],
                ["OK", "NOT_FOUND"],
            )
        self.expect_equal(
            "a repeated request_id reports the release",
            self.call_reservation("reserve", "repeated", request)["outcome"],
            "NOT_FOUND",
        )
        self.expect_equal("a repeated request_id takes no second effect", self.list_reservations(), [])

    def delay_first_attempts(self):
        """Attempts without request_id wait in a paused controller while their retries are released."""
        ids = [f"delayed-{index}" for index in range(8)]
        for controller_id in list(self.cluster.controllers)[-2:]:
            paused_url = self.cluster.get_urls([controller_id])[0]
            other_url = self.recorder.urls[0]
            self.cluster.inject_fault(self.recorder, "pause", [controller_id])
            with concurrent.futures.ThreadPoolExecutor(len(ids)) as pool:
                for each in ids:
                    pool.submit(self.recorder.call_reservation, "reserve", paused_url, each, self.create_request())
                time.sleep(1.5)
                for op, request in (("reserve", self.create_request()), ("release", None)):
                    map_concurrently(lambda each: self.recorder.call_reservation(op, other_url, each, request), ids)
                self.cluster.inject_fault(self.recorder, "resume", [controller_id])
            time.sleep(2)
            self.expect_equal(
                "a delayed attempt does not recreate a released reservation",
                [each["id"] for each in self.list_reservations()],
                [],
            )
            self.release_all()

    def run_with_writes(self, function):
        """Calls `function` while other ids are reserved and released; all of those must succeed."""
        outcomes = set()
        with concurrent.futures.ThreadPoolExecutor(5) as pool:
            result = pool.submit(function)

            def repeat_writes(reservation_id):
                while not result.done():
                    for op, request in (("reserve", self.create_request()), ("release", None)):
                        outcomes.add(self.call_reservation(op, reservation_id, request)["outcome"])

            list(pool.map(repeat_writes, [f"background-{index}" for index in range(4)]))
            result.result()
        self.expect_equal("background writes succeed", sorted(outcomes), ["OK"])

    def page_during_writes(self):
        ids = sorted(f"paged-{index}" for index in range(20))
        map_concurrently(lambda each: self.call_reservation("reserve", each, self.create_request()), ids)

        def compare_pages():
            for page_size in (1, 3, 7):
                self.expect_equal(
                    "pages from different controllers hold each id once",
                    sorted(each["id"] for each in self.list_reservations(page_size) if each["id"] in ids),
                    ids,
                )

        self.run_with_writes(compare_pages)

    def change_inventory_under_load(self):
        def put_link(force=False, **fields):
            return self.send_request("PUT", "/v1/inventory", {"links": [{**self.link, **fields}], "force": force})[
                "outcome"
            ]

        def reserve_direct(bandwidth_mbps):
            return self.call_reservation("reserve", "direct", self.create_request(bandwidth_mbps, max_delay_us=7))

        def change_link():
            self.expect_equal("before the change", reserve_direct(9000)["outcome"], "NO_PATH")
            self.expect_equal("lowering delay_us", put_link(delay_us=7), "OK")
            self.expect_equal("after lowering delay_us", reserve_direct(9000)["outcome"], "NO_CAPACITY")
            self.expect_equal("raising capacity_mbps", put_link(delay_us=7, capacity_mbps=9100), "OK")
            self.expect_equal("after raising capacity_mbps", reserve_direct(9000)["reply"].get("delay_us"), 7)
            self.expect_equal("lowering capacity_mbps below the bookings", put_link(delay_us=7), "NO_CAPACITY")
            self.expect_equal("raising delay_us above a bound", put_link(capacity_mbps=9100), "NO_PATH")
            self.expect_equal("raising delay_us", put_link(force=True, capacity_mbps=9100), "OK")
            self.expect_current_delay("direct", self.link["delay_us"])
            self.expect_equal(
                "a path over its delay bound becomes DOWN",
                wait_until(lambda: self.call_reservation("get", "direct")["reply"].get("state") == "DOWN", 10),
                True,
            )
            self.call_reservation("release", "direct")
            self.expect_equal("restoring the link", wait_until(lambda: put_link() == "OK", 5), True)

        self.run_with_writes(change_link)

    def expect_current_delay(self, reservation_id, delay_us):
        """Until it has moved, a reservation on self.link must show the acknowledged delay_us of that link."""
        for event in map_concurrently(
            lambda url: self.recorder.call_reservation("get", url, reservation_id), self.recorder.urls
        ):
            self.expect_equal("a read after the change succeeds", event["outcome"], "OK", event)
            if get_direction(self.link) in list_path_directions(event["reply"]):
                self.expect_equal("a read shows the raised delay_us", event["reply"]["delay_us"], delay_us, event)

    def raise_delay_with_detour(self):
        def put_delay(delay_us):
            event = self.send_request("PUT", "/v1/inventory", {"links": [{**self.link, "delay_us": delay_us}]})
            self.expect_equal(f"setting delay_us to {delay_us}", event["outcome"], "OK")

        def get_path():
            reply = self.call_reservation("get", "detour")["reply"]
            return [reply["state"], reply["delay_us"]]

        expected = [
            "INSTALLED",
            find_minimum_delay(
                [link for key, link in self.directions.items() if key != get_direction(self.link)],
                self.link["source"],
                self.link["target"],
            ),
        ]
        # Only the best detour meets the first bound, and every detour meets the second.
        for max_delay_us in (expected[1], 100000):
            put_delay(7)
            self.call_reservation("reserve", "detour", self.create_request(max_delay_us=max_delay_us))
            put_delay(200000)
            self.expect_current_delay("detour", 200000)
            wait_until(lambda: get_path() == expected, 10)
            self.expect_equal("a path over its delay bound moves to the best detour", get_path(), expected)
            self.call_reservation("release", "detour")
        put_delay(self.link["delay_us"])
