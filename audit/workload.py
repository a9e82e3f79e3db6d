"""Concurrent clients, and the comparison of the final state."""

import concurrent.futures
import contextlib
import http.cookies
import itertools
import random
import threading
import urllib.parse

import exclusive_links
import watches
from harness.topology import get_direction, index_directions
from harness.waiting import wait_until, wait_until_empty
from paths import sum_bookings

MAX_CLIENT_COUNT = 1000


class Workload:
    def __init__(self, recorder, seed, prefix, has_fixed_size=True, changes_tokens=False):
        self.recorder = recorder
        self.seed = seed
        self.prefix = prefix
        self.stopped = threading.Event()
        self.controller_count = len(recorder.urls) if has_fixed_size else None
        self.changes_tokens = changes_tokens
        self.revoked_tokens = []
        self.watchers = [watches.ReservationWatcher(recorder, index) for index in range(2)]
        self.counter = itertools.count()
        self.hot_counter = itertools.count()
        self.guarded_counter = itertools.count()
        inventory = wait_until(self.read_inventory, 60)
        if not inventory:
            raise RuntimeError(f"GET /v1/inventory failed for 60 s: {recorder.events[-1]}")
        directions = index_directions(inventory)
        self.exclusive_writers = [
            exclusive_links.ExclusiveWriter(recorder, link, prefix, self.stopped)
            for link in directions.values()
            if link["source"].startswith(exclusive_links.PREFIX)
        ]
        linked = sorted({switch for switch, _ in directions if not switch.startswith(exclusive_links.PREFIX)})
        self.switches = random.Random(seed).sample(linked, min(len(linked), 16))
        self.capacity_mbps = max(100, min(link["capacity_mbps"] for link in inventory["links"]))
        self.total_delay_us = sum(link["delay_us"] for link in inventory["links"]) + 1

    def read_inventory(self):
        event = self.recorder.read_path("inventory", random.choice(self.recorder.urls), "/v1/inventory")
        return event["outcome"] == "OK" and event["reply"]

    def run_clients(self, run_faults):
        """Runs the clients until `run_faults` returns, and returns its result."""
        steps = [self.change_hot_id] * 6 + [self.read_owner] * 2
        steps += [self.read_view] * 3 + [self.read_class]
        steps += [self.change_guarded_id] * 2 + [self.cancel_reserve, self.read_view_with_cookies, self.read_status]
        steps += [watcher.read_stream for watcher in self.watchers]
        steps += [writer.run_cycle for writer in self.exclusive_writers]
        steps += [self.revoke_token, self.use_revoked_token] * self.changes_tokens
        with concurrent.futures.ThreadPoolExecutor(MAX_CLIENT_COUNT) as pool:
            clients = [pool.submit(self.repeat_step, index, step) for index, step in enumerate(steps)]
            clients.append(pool.submit(self.run_controller_clients, pool))
            try:
                result = run_faults()
            finally:
                self.stopped.set()
            for client in clients:
                with contextlib.suppress(exclusive_links.WorkloadStopped):
                    client.result()
        for writer in self.exclusive_writers:
            writer.pool.shutdown()
        return result

    def run_controller_clients(self, pool):
        """Gives each controller its own clients, also one that is added later."""
        clients = {}
        while not self.stopped.is_set():
            for url in set(self.recorder.urls) - set(clients):
                clients[url] = [
                    pool.submit(self.repeat_step, f"{step.__name__}-{len(clients)}", step, url)
                    for step in (self.reserve_permanently, self.list_on_controller, self.watch_owners)
                ]
            self.stopped.wait(0.2)
        for client in itertools.chain(*clients.values()):
            client.result()

    def repeat_step(self, index, step, fixed_url=None):
        """A step returns the seconds to sleep."""
        generator = random.Random(f"{self.seed}/{index}")
        session = {"index": index, "token": ""}
        while not self.stopped.is_set():
            url = fixed_url or generator.choice(self.recorder.urls.copy())
            self.stopped.wait(step(generator, url, session) if url in self.recorder.urls else 0.2)

    def create_request(self, generator, bandwidth_mbps):
        source, destination = generator.sample(self.switches, 2)
        # The unique max_delay_us identifies the write that a read returns.
        number = next(self.counter)
        return {
            "source": source,
            "destination": destination,
            "bandwidth_mbps": bandwidth_mbps,
            "max_delay_us": self.total_delay_us + number,
            "bidirectional": number % 3 == 0,
            "protection": "STANDBY" if number % 4 == 0 else "NONE",
        }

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
            self.recorder.call_reservation(op, generator.choice(self.recorder.urls), reservation_id, request)
        if generator.random() < 0.15:
            old_id = f"{self.prefix}hot-{next(self.hot_counter) // 60 - generator.randint(1, 3)}"
            self.recorder.call_reservation("release", url, f"{old_id}-{generator.randrange(2)}")
        return 0.02

    def change_guarded_id(self, generator, url, _session):
        """Reads a revision, and writes with it. Half of the writes are sent again, with the same revision."""
        reservation_id = f"{self.prefix}guarded-{next(self.guarded_counter) // 20}"
        read = self.recorder.call_reservation("get", url, reservation_id)
        if read["outcome"] == "NOT_FOUND":
            self.recorder.call_reservation("reserve", url, reservation_id, self.create_request(generator, 1))
        for _ in range(generator.randint(1, 2) if read["outcome"] == "OK" else 0):
            op = generator.choice(["resize", "resize", "resize", "release"])
            request = {"bandwidth_mbps": generator.randint(1, 9)} if op == "resize" else {}
            self.recorder.call_reservation(
                op,
                generator.choice(self.recorder.urls),
                reservation_id,
                {**request, "expected_revision": read["reply"]["revision"]},
            )
        return 0.1

    def cancel_reserve(self, generator, url, _session):
        """Cancels a reserve that is concurrent or was not sent yet, and then sends it late."""
        reservation_id = f"{self.prefix}cancelled-{next(self.counter)}"
        request = {**self.create_request(generator, 1), "request_id": random.randrange(1, 2**64)}
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            attempts = [
                pool.submit(self.recorder.call_reservation, "reserve", url, reservation_id, request)
                for _ in range(generator.randrange(2))
            ]
            self.recorder.call_reservation(
                "release",
                generator.choice(self.recorder.urls),
                reservation_id,
                {"cancel_request_id": request["request_id"]},
            )
            self.recorder.call_reservation("reserve", generator.choice(self.recorder.urls), reservation_id, request)
            for attempt in attempts:
                attempt.result()
        self.recorder.call_reservation("get", url, reservation_id)
        return 0.2

    def revoke_token(self, generator, url, _session):
        name = f"{self.prefix}token-{next(self.counter)}"
        path = f"/v1/tokens/{name}"
        creation = self.recorder.send_request("create_token", url, "PUT", path, {"role": "application"}, id=name)
        # A copy of a disk that is taken during this wait holds the token.
        if creation["outcome"] == "OK" and not self.stopped.wait(1.5):
            self.recorder.send_request("revoke_token", generator.choice(self.recorder.urls), "DELETE", path, id=name)
            self.revoked_tokens.append((name, creation["reply"].pop("secret")))
        return 0.1

    def use_revoked_token(self, generator, url, _session):
        if self.revoked_tokens:
            name, secret = generator.choice(self.revoked_tokens[-generator.choice([1, 4, 100]) :])
            self.recorder.call_reservation(
                generator.choice(["get", "release"]), url, name, token=secret, token_name=name
            )
        return 0.05

    def reserve_permanently(self, generator, url, _session):
        reservation_id = f"{self.prefix}permanent-{next(self.counter)}"
        self.recorder.call_reservation(
            "reserve", url, reservation_id, self.create_request(generator, 1), permanent=True
        )
        self.recorder.call_reservation("get", generator.choice(self.recorder.urls), reservation_id)
        return 0.25

    def list_on_controller(self, generator, url, _session):
        listing = self.recorder.list_reservations(lambda: url, generator.choice([50, 10000]), url=url)
        return 1.5 if listing else 0.05

    def read_owner(self, generator, url, _session):
        self.recorder.read_owner(url, generator.choice(self.switches))
        return 0.03

    def watch_owners(self, _generator, url, session):
        return watches.watch_owners(self.recorder, url, session)

    def read_view(self, generator, url, session):
        op = generator.choice(["topology", "topology", "load"])
        query = {
            "session_token": session["token"],
            "switch": generator.choice(self.switches),
            "partial": generator.choice([True, False]),
        }
        event = self.recorder.read_path(op, url, f"/v1/{op}", query, session=session["index"])
        session["token"] = event["reply"].get("session_token", session["token"])
        return 0.02

    def read_view_with_cookies(self, generator, url, session):
        """A cookie jar sends a cookie only to the host that set it, so each host has its own session."""
        op, host = generator.choice(["topology", "topology", "load"]), urllib.parse.urlsplit(url).hostname
        self.recorder.read_path(
            op,
            url,
            f"/v1/{op}",
            {"switch": generator.choice(self.switches), "partial": True},
            cookies=session.setdefault(host, http.cookies.SimpleCookie()),
            session=f"{session['index']}/{host}",
        )
        return 0.04

    def read_status(self, _generator, url, _session):
        self.recorder.read_path("status", url, "/v1/status")
        return 0.1

    def read_class(self, _generator, url, _session):
        self.recorder.read_path("links", url, "/v1/links", {"fullest": True, "page_size": 20})
        if self.controller_count:
            self.recorder.read_path("quorums", url, "/v1/quorums", controller_count=self.controller_count)
        return 0.1

    def compare_final_state(self):
        """Every controller must answer again, with bookings equal to the listed paths."""
        for url in self.recorder.urls:
            listing = wait_until(lambda: self.recorder.list_reservations(lambda: url, 10000, url=url, final=True), 60)
            self.recorder.record_expectation(f"{url} answers after the faults", bool(listing), True)
            if listing:
                # A path may return to a better route between the two reads of any later comparison.
                self.recorder.record_expectation(
                    f"{url} has no leaked or missing booking",
                    wait_until_empty(lambda: self.list_booking_errors(url), 20),
                    [],
                )
        for watcher in self.watchers if listing else []:
            self.recorder.record_expectation(
                "a resumed watch reaches the final state",
                wait_until_empty(lambda: self.compare_watcher(watcher), 20),
                [],
            )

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
        bookings = sum_bookings(reservations)
        return [each for each in reservations if each["state"] == "COMMITTED"] + [
            link
            for link in links["reply"]["links"]
            if link["retiring_mbps"] or link["reserved_mbps"] != bookings.get(get_direction(link), 0)
        ]

    def release_all(self):
        """Releases this run's reservations, after the record that the checks read has ended."""
        url = self.recorder.urls[0]
        listing = self.recorder.list_reservations(lambda: url, 10000)
        ids = [each["id"] for each in listing["reply"]["reservations"]] if listing else []
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            list(
                pool.map(
                    lambda each: self.recorder.call_reservation("release", url, each),
                    [each for each in ids if each.startswith(self.prefix)],
                )
            )
