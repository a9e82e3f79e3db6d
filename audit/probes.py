"""Scripted uses of a healthy local cluster, each with an exact expected result."""

import concurrent.futures
import json
import time

import interface_probes
import network
import switch
from client import Recorder, wait_until


def run_probes(cluster, generator):
    """Returns the expectation events; the probes leave the cluster empty and its inventory unchanged."""
    recorder = Recorder(cluster.get_urls())
    probes = Probes(cluster, recorder, generator)
    for probe in (probes.compare_with_oracle, probes.race_for_last_capacity, probes.repeat_requests,
                  probes.delay_first_attempts, probes.page_during_writes,
                  probes.change_inventory_under_load):
        print(f"probe: {probe.__name__}", flush=True)
        probe()
        probes.release_all()
    for probe in interface_probes.PROBES:
        print(f"probe: {probe.__name__}", flush=True)
        probe(probes)
        probes.release_all()
    return [event for event in recorder.events if event["op"] == "expectation"]


def trace_reservations(cluster, recorder, generator):
    """A packet of an INSTALLED reservation must follow its committed path."""
    listing = recorder.list_reservations(lambda: recorder.urls[0], 10000)
    installed = [each for each in (listing["reply"]["reservations"] if listing else [])
                 if each["state"] == "INSTALLED" and not each["id"].startswith(switch.PREFIX)]
    for reservation in generator.sample(installed, min(8, len(installed))):
        trace = json.loads(cluster.run_command("trace", reservation["id"], "--json", check=False).stdout)
        recorder.record_expectation(
            "the switches forward along the committed path",
            [trace["outcome"], [[hop["switch"], hop["out_port"]] for hop in trace["hops"]]],
            ["DELIVERED", [[hop["switch"], hop["out_port"]] for hop in reservation["path"]]])


def map_concurrently(function, items):
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        return list(pool.map(function, items))


class Probes:
    def __init__(self, cluster, recorder, generator):
        self.cluster = cluster
        self.recorder = recorder
        self.generator = generator
        self.expect_equal = recorder.record_expectation
        self.directions = network.index_directions(cluster.topology)
        self.link = cluster.topology["links"][5]
        self.last_write_url = recorder.urls[0]

    def choose_url(self):
        return self.generator.choice(self.recorder.urls)

    def call_reservation(self, op, reservation_id, request=None):
        return self.recorder.call_reservation(op, self.choose_url(), reservation_id, request)

    def send_request(self, method, path, request=None):
        return self.recorder.send_request("probe", self.choose_url(), method, path, request)

    def list_reservations(self, page_size=10000):
        return self.recorder.list_reservations(self.choose_url, page_size)["reply"]["reservations"]

    def release_all(self):
        map_concurrently(lambda each: self.call_reservation("release", each["id"]),
                         self.list_reservations())
        self.expect_equal("releases free all bandwidth at once", [
            link for link in self.send_request("GET", "/v1/links")["reply"]["links"]
            if link["reserved_mbps"] or link["retiring_mbps"]], [])

    def create_request(self, bandwidth_mbps=1, **fields):
        """Returns a request between the ends of self.link, with a delay bound that any path meets."""
        return {"source": self.link["source"], "destination": self.link["target"],
                "bandwidth_mbps": bandwidth_mbps, "max_delay_us": 100000, **fields}

    def compare_with_oracle(self):
        """Sequential requests get the minimum-delay path or the exact refusal, on any controller."""
        held, failed = {}, []
        failing = self.cluster.topology["links"][0]
        for step in range(150):
            if step in (0, 20):
                state = "up" if step else "down"
                self.cluster.change_network(
                    self.recorder, state, failing["source"], failing["source_port"])
                failed = [] if step else self.recorder.events[-1]["directions"]
                time.sleep(0.5)  # The age bound of the view.
            reservation_id = f"oracle-{self.generator.randrange(30)}"
            if reservation_id in held and self.generator.random() < 0.4:
                self.expect_equal("release", self.recorder.call_reservation(
                    "release", self.last_write_url, reservation_id)["outcome"], "OK")
                del held[reservation_id]
            else:
                self.write_with_oracle(reservation_id, held, failed)
            read = self.call_reservation("get", reservation_id)
            self.expect_equal("a read on any controller returns the last write",
                              read["reply"] if read["outcome"] == "OK" else None, held.get(reservation_id))

    def write_with_oracle(self, reservation_id, held, failed):
        previous = held.get(reservation_id)
        source, destination = self.generator.sample(["s0", "s1", "s4", "s9"], 2)
        bandwidth_mbps = self.generator.choice([250, 500, 1000, 2000])
        request = {**(previous or {"source": source, "destination": destination,
                                   "max_delay_us": self.generator.randint(300, 5000)}),
                   "bandwidth_mbps": bandwidth_mbps}
        bookings = network.sum_bookings(each for each in held.values() if each is not previous)
        usable = {key: link for key, link in self.directions.items() if key not in failed}
        fitting = {key: link for key, link in usable.items()
                   if bookings.get(key, 0) + bandwidth_mbps <= link["capacity_mbps"]}
        best_us, fitting_us = (
            network.find_minimum_delay(links.values(), request["source"], request["destination"])
            for links in (usable, fitting))
        if previous and all(key in fitting for key in network.list_path_directions(previous)):
            fitting_us = previous["delay_us"]
        elif not previous and fitting_us < 5000 and self.generator.random() < 0.3:
            request["max_delay_us"] = fitting_us - self.generator.randrange(2)
        expected = (["NO_PATH", None, None] if best_us > request["max_delay_us"]
                    else ["NO_CAPACITY", None, None] if fitting_us > request["max_delay_us"]
                    else ["OK", "INSTALLED", fitting_us])
        url = self.generator.choice([self.last_write_url, self.choose_url()])
        if url != self.last_write_url and self.generator.random() < 0.5:
            self.recorder.read_path("links", url, "/v1/links")
            self.last_write_url = url
        event = self.recorder.call_reservation(
            "resize" if previous else "reserve", url, reservation_id,
            {"bandwidth_mbps": bandwidth_mbps} if previous else request)
        actual = [event["outcome"], event["reply"].get("state"), event["reply"].get("delay_us")]
        # The search uses the local replica. One that has neither made nor read the last write may
        # miss the bandwidth which it freed, and choose a longer path, but must never refuse wrongly.
        if url != self.last_write_url and actual[0] == expected[0] == "OK" and actual[2] > expected[2]:
            print(f"note: a lagging replica chose delay_us {actual[2]} over {expected[2]}")
            expected[2] = min(actual[2], request["max_delay_us"])
        self.expect_equal("the outcome and delay equal the oracle's", actual, expected, event)
        self.last_write_url = url
        if event["outcome"] == "OK":
            held[reservation_id] = event["reply"]

    def race_for_last_capacity(self):
        """Concurrent requests fill the fastest link exactly: no overbooking and no wrong refusal."""
        link = min(self.directions.values(), key=lambda each: each["delay_us"])
        capacity_mbps = sum(each["capacity_mbps"] for each in self.directions.values() if all(
            each[field] == link[field] for field in ("source", "target", "delay_us")))
        request = {"source": link["source"], "destination": link["target"],
                   "bandwidth_mbps": 250, "max_delay_us": link["delay_us"]}
        for _ in range(3):
            outcomes = map_concurrently(
                lambda index: self.call_reservation("reserve", f"last-{index}", request)["outcome"], range(48))
            fitting_count = capacity_mbps // 250
            self.expect_equal("racing requests fill the link exactly",
                              [outcomes.count("OK"), outcomes.count("NO_CAPACITY")],
                              [fitting_count, 48 - fitting_count])
            self.release_all()

    def repeat_requests(self):
        for request_id in (0, 77):
            request = self.create_request(100, request_id=request_id)
            events = map_concurrently(
                lambda url: self.recorder.call_reservation("reserve", url, "repeated", request),
                self.recorder.urls)
            self.expect_equal("concurrent repeats return one reservation",
                              [event["reply"] for event in events], [events[0]["reply"]] * len(events))
            self.expect_equal("another body is refused", self.call_reservation(
                "reserve", "repeated", self.create_request(101))["outcome"], "ALREADY_EXISTS")
            self.expect_equal("a repeated release", [
                self.call_reservation("release", "repeated")["outcome"] for _ in range(2)], ["OK", "NOT_FOUND"])
        self.call_reservation("reserve", "repeated", request)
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
            self.expect_equal("a delayed attempt does not recreate a released reservation",
                              [each["id"] for each in self.list_reservations()], [])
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
                self.expect_equal("pages from different controllers hold each id once", sorted(
                    each["id"] for each in self.list_reservations(page_size) if each["id"] in ids), ids)

        self.run_with_writes(compare_pages)

    def change_inventory_under_load(self):
        def put_link(**fields):
            return self.send_request("PUT", "/v1/inventory", {"links": [{**self.link, **fields}]})["outcome"]

        def reserve_direct(bandwidth_mbps):
            return self.call_reservation("reserve", "direct", self.create_request(bandwidth_mbps, max_delay_us=7))

        def change_link():
            self.expect_equal("before the change", reserve_direct(9000)["outcome"], "NO_PATH")
            self.expect_equal("lowering delay_us", put_link(delay_us=7), "OK")
            self.expect_equal("after lowering delay_us", reserve_direct(9000)["outcome"], "NO_CAPACITY")
            self.expect_equal("raising capacity_mbps", put_link(delay_us=7, capacity_mbps=9100), "OK")
            self.expect_equal("after raising capacity_mbps", reserve_direct(9000)["reply"].get("delay_us"), 7)
            self.expect_equal("lowering capacity_mbps below the bookings", put_link(delay_us=7), "NO_CAPACITY")
            self.expect_equal("raising delay_us", put_link(capacity_mbps=9100), "OK")
            self.expect_equal("a path over its delay bound becomes DOWN", wait_until(
                lambda: self.call_reservation("get", "direct")["reply"].get("state") == "DOWN", 10), True)
            self.call_reservation("release", "direct")
            self.expect_equal("restoring the link", wait_until(lambda: put_link() == "OK", 5), True)

        self.run_with_writes(change_link)
