"""Concurrent clients, and the comparison of the final state."""

import concurrent.futures
import itertools
import random
import threading

import network
import watches
from client import wait_until


class Workload:
    def __init__(self, recorder, seed, prefix):
        self.recorder = recorder
        self.seed = seed
        self.prefix = prefix
        self.stopped = threading.Event()
        self.controller_count = len(recorder.urls)
        self.watchers = [watches.ReservationWatcher(recorder, index) for index in range(2)]
        self.counter = itertools.count()
        self.hot_counter = itertools.count()
        inventory = wait_until(self.read_inventory, 60)
        if not inventory:
            raise RuntimeError(f"GET /v1/inventory failed for 60 s: {recorder.events[-1]}")
        linked = sorted({switch for switch, _ in network.index_directions(inventory)})
        self.switches = random.Random(seed).sample(linked, min(len(linked), 16))
        self.capacity_mbps = max(100, min(link["capacity_mbps"] for link in inventory["links"]))
        self.total_delay_us = sum(link["delay_us"] for link in inventory["links"]) + 1

    def read_inventory(self):
        event = self.recorder.read_path(
            "inventory", random.choice(self.recorder.urls), "/v1/inventory")
        return event["outcome"] == "OK" and event["reply"]

    def run_clients(self, run_faults):
        """Runs the clients until `run_faults` returns, and returns its result."""
        steps = [(self.change_hot_id, None)] * 6 + [(self.read_owner, None)] * 2
        steps += [(self.read_view, None)] * 3 + [(self.read_class, None)]
        steps += [(step, url) for url in self.recorder.urls
                  for step in (self.reserve_permanently, self.list_on_controller, self.watch_owners)]
        steps += [(watcher.read_stream, None) for watcher in self.watchers]
        with concurrent.futures.ThreadPoolExecutor(len(steps)) as pool:
            clients = [pool.submit(self.repeat_step, index, *step) for index, step in enumerate(steps)]
            try:
                result = run_faults()
            finally:
                self.stopped.set()
            for client in clients:
                client.result()
        return result

    def repeat_step(self, index, step, fixed_url):
        """A step returns the seconds to sleep."""
        generator = random.Random(f"{self.seed}/{index}")
        session = {"index": index, "token": ""}
        while not self.stopped.wait(
                step(generator, fixed_url or generator.choice(self.recorder.urls), session)):
            pass

    def create_request(self, generator, bandwidth_mbps):
        source, destination = generator.sample(self.switches, 2)
        # The unique max_delay_us identifies the write that a read returns.
        return {"source": source, "destination": destination, "bandwidth_mbps": bandwidth_mbps,
                "max_delay_us": self.total_delay_us + next(self.counter)}

    def change_hot_id(self, generator, url, _session):
        # The ids rotate, which bounds the number of unknown writes that the checker must order.
        reservation_id = f"{self.prefix}hot-{next(self.hot_counter) // 60}-{generator.randrange(2)}"
        op = generator.choice(["reserve", "reserve", "resize", "resize", "release", "get", "get"])
        request = {"bandwidth_mbps": generator.randint(1, 2 * self.capacity_mbps)}
        if op == "reserve":
            request = self.create_request(generator, request["bandwidth_mbps"])
            if generator.random() < 0.2:
                request["max_delay_us"] = generator.randint(1, 2000)
        elif op != "resize":
            request = {}
        if op != "get" and generator.random() < 0.3:
            request["wait_for"] = "COMMITTED"
        event = self.recorder.call_reservation(op, url, reservation_id, request)
        if op != "get" and event["outcome"] in ("NO_REPLY", "OUTCOME_UNKNOWN"):
            self.recorder.call_reservation(
                op, generator.choice(self.recorder.urls), reservation_id, request)
        if generator.random() < 0.15:
            old_id = f"{self.prefix}hot-{next(self.hot_counter) // 60 - generator.randint(1, 3)}"
            self.recorder.call_reservation("release", url, f"{old_id}-{generator.randrange(2)}")
        return 0.02

    def reserve_permanently(self, generator, url, _session):
        reservation_id = f"{self.prefix}permanent-{next(self.counter)}"
        self.recorder.call_reservation(
            "reserve", url, reservation_id, self.create_request(generator, 1), permanent=True)
        self.recorder.call_reservation("get", generator.choice(self.recorder.urls), reservation_id)
        return 0.25

    def list_on_controller(self, generator, url, _session):
        listing = self.recorder.list_reservations(
            lambda: url, generator.choice([50, 10000]), url=url)
        return 1.5 if listing else 0.05

    def read_owner(self, generator, url, _session):
        self.recorder.read_owner(url, generator.choice(self.switches))
        return 0.03

    def watch_owners(self, _generator, url, session):
        return watches.watch_owners(self.recorder, url, session)

    def read_view(self, generator, url, session):
        op = generator.choice(["topology", "topology", "load"])
        query = {"session_token": session["token"], "switch": generator.choice(self.switches),
                 "partial": generator.choice([True, False])}
        event = self.recorder.read_path(op, url, f"/v1/{op}", query, session=session["index"])
        session["token"] = event["reply"].get("session_token", session["token"])
        return 0.02

    def read_class(self, _generator, url, _session):
        self.recorder.read_path("links", url, "/v1/links", {"fullest": True, "page_size": 20})
        self.recorder.read_path("quorums", url, "/v1/quorums", controller_count=self.controller_count)
        return 0.1

    def compare_final_state(self):
        """Every controller must answer again, with bookings equal to the listed paths."""
        for url in self.recorder.urls:
            listing = wait_until(lambda: self.recorder.list_reservations(
                lambda: url, 10000, url=url, final=True), 60)
            self.recorder.record_expectation(f"{url} answers after the faults", bool(listing), True)
            if listing:
                wait_until(lambda: not self.list_booking_errors(url), 20)
                self.recorder.record_expectation(
                    f"{url} has no leaked or missing booking", self.list_booking_errors(url), [])
        for watcher in self.watchers if listing else []:
            wait_until(lambda: not self.compare_watcher(watcher), 20)
            self.recorder.record_expectation(
                "a resumed watch reaches the final state", self.compare_watcher(watcher), [])

    def compare_watcher(self, watcher):
        watcher.read_stream()
        listing = self.recorder.list_reservations(lambda: self.recorder.urls[0], 10000)
        if not listing:
            return ["the listing failed"]
        return watcher.list_differences(listing["reply"]["reservations"])

    def list_booking_errors(self, url):
        listing = self.recorder.list_reservations(lambda: url, 10000)
        links = self.recorder.read_path("links", url, "/v1/links", {"page_size": 50000})
        if not listing or links["outcome"] != "OK":
            return [links["outcome"] if listing else "the listing failed"]
        reservations = listing["reply"]["reservations"]
        bookings = network.sum_bookings(reservations)
        return [each for each in reservations if each["state"] == "COMMITTED"] + [
            link for link in links["reply"]["links"] if link["retiring_mbps"]
            or link["reserved_mbps"] != bookings.get(network.get_direction(link), 0)]

    def release_all(self):
        """Releases this run's reservations, after the record that the checks read has ended."""
        url = self.recorder.urls[0]
        listing = self.recorder.list_reservations(lambda: url, 10000)
        ids = [each["id"] for each in listing["reply"]["reservations"]] if listing else []
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda each: self.recorder.call_reservation("release", url, each),
                          [each for each in ids if each.startswith(self.prefix)]))
