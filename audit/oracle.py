"""Compares sequential requests on random controllers with a shortest-path search."""

import time

from harness.waiting import wait_until
from paths import find_minimum_delay, list_path_directions, sum_bookings

ALTERNATIVE_SPARE_FRACTION = 0.02  # "Races" in docs/architecture.md


class PathOracle:
    """The outcome must be exact on every controller, and the delay minimal on the searching replica.

    A controller searches its local replica. That may lack the writes since its last write or link
    read, so the oracle keeps every state of the bookings, and the oldest that each controller can have.
    The controllers may return a path to a better route at any time. A difference is excused only by such an event.
    """

    def __init__(self, probes):
        self.probes = probes
        self.recorder = probes.recorder
        self.generator = probes.generator
        self.usable = probes.directions
        self.held = {}
        self.states = [[]]  # Each is a list of the reservations that are booked.
        self.oldest_state_indexes = dict.fromkeys(self.recorder.urls, 0)
        self.known_return_count = 0

    def run_requests(self):
        for step in range(150):
            if step in (0, 20):
                self.set_link_state("up" if step else "down")
            reservation_id = f"oracle-{self.generator.randrange(30)}"
            url = self.probes.choose_url()
            if self.generator.random() < 0.3:
                self.recorder.read_path("links", url, "/v1/links")
                self.oldest_state_indexes[url] = len(self.states) - 1
            if reservation_id in self.held and self.generator.random() < 0.4:
                self.probes.expect_equal(
                    "release", self.recorder.call_reservation("release", url, reservation_id)["outcome"], "OK"
                )
                del self.held[reservation_id]
            else:
                self.check_write(reservation_id, url)
            self.states.append(list(self.held.values()))
            self.oldest_state_indexes[url] = len(self.states) - 1
            read = self.probes.call_reservation("get", reservation_id)
            actual = read["reply"] if read["outcome"] == "OK" else None
            expected = self.held.get(reservation_id)
            if actual != expected and self.load_returned_paths():
                actual, expected = (each and each["bandwidth_mbps"] for each in (actual, expected))
            self.probes.expect_equal("a read on any controller returns the last write", actual, expected)

    def load_returned_paths(self, *written):
        """Returns whether paths have returned to better routes since the last call. If so, reads the reservations again.

        `written` has the replies of successful writes that `held` lacks.
        """
        url = self.recorder.urls[0]
        events = self.recorder.read_path("events", url, "/v1/events", {"cause": "REOPTIMIZATION", "page_size": 1000})[
            "reply"
        ]["events"]
        if len(events) == self.known_return_count:
            return False
        self.known_return_count = len(events)
        expected_mbps = {each["id"]: each["bandwidth_mbps"] for each in (*self.held.values(), *written)}

        def read_installed_reservations():
            listed = self.recorder.list_reservations(lambda: url, 1000)["reply"]["reservations"]
            self.states.append([*self.held.values(), *listed])  # Before the old paths are retired.
            self.held = {each["id"]: each for each in listed}
            return all(each["state"] == "INSTALLED" for each in listed)

        self.probes.expect_equal("returned paths are installed", wait_until(read_installed_reservations, 60), True)
        self.probes.expect_equal(
            "a return changes no id or bandwidth",
            {key: each["bandwidth_mbps"] for key, each in self.held.items()},
            expected_mbps,
        )
        self.states.append(list(self.held.values()))
        return True

    def set_link_state(self, state):
        link = self.probes.cluster.topology["links"][0]
        self.probes.cluster.change_network(self.recorder, state, link["source"], link["source_port"])
        failed = self.recorder.events[-1]["directions"] if state == "down" else []
        self.usable = {key: link for key, link in self.probes.directions.items() if key not in failed}
        time.sleep(0.5)  # The age bound of the view.

    def find_fitting_delay(self, reservation_id, request, state, spare_fraction=0):
        """Returns the delay that `request` gets in `state` if it leaves `spare_fraction` of each link free.

        A resize that fits keeps its path.
        """
        bookings = {}
        for reservation in {each["id"] for each in state} - {reservation_id}:
            # The old and the new path of a reservation share their bandwidth.
            versions = [sum_bookings([each]) for each in state if each["id"] == reservation]
            for key in set().union(*versions):
                bookings[key] = bookings.get(key, 0) + max(version.get(key, 0) for version in versions)
        fitting = {
            key: link
            for key, link in self.usable.items()
            if bookings.get(key, 0) + request["bandwidth_mbps"] <= link["capacity_mbps"] * (1 - spare_fraction)
        }
        if "path" in request and all(key in fitting for key in list_path_directions(request)):
            return request["delay_us"]
        return find_minimum_delay(fitting.values(), request["source"], request["destination"])

    def check_write(self, reservation_id, url):
        previous = self.held.get(reservation_id)
        source, destination = self.generator.sample(["s0", "s1", "s4", "s9"], 2)
        bandwidth_mbps = self.generator.choice([250, 500, 1000, 2000])
        request = {
            **(
                previous
                or {"source": source, "destination": destination, "max_delay_us": self.generator.randint(300, 5000)}
            ),
            "bandwidth_mbps": bandwidth_mbps,
        }
        best_us = find_minimum_delay(self.usable.values(), request["source"], request["destination"])
        replica_states = self.states[self.oldest_state_indexes[url] :]
        replica_delays = [self.find_fitting_delay(reservation_id, request, state) for state in replica_states]
        fitting_us = replica_delays[-1]
        if min(replica_delays) < fitting_us:  # The replica's best path may be full by now.
            replica_delays += [
                self.find_fitting_delay(reservation_id, request, state, ALTERNATIVE_SPARE_FRACTION)
                for state in replica_states
            ]
        if not previous and fitting_us < 5000 and self.generator.random() < 0.3:
            request["max_delay_us"] = fitting_us - self.generator.randrange(2)
        expected = (
            ["NO_PATH", None, None]
            if best_us > request["max_delay_us"]
            else ["NO_CAPACITY", None, None]
            if fitting_us > request["max_delay_us"]
            else ["OK", "INSTALLED", fitting_us]
        )
        event = self.recorder.call_reservation(
            "resize" if previous else "reserve",
            url,
            reservation_id,
            {"bandwidth_mbps": bandwidth_mbps} if previous else request,
        )
        actual = [event["outcome"], event["reply"].get("state"), event["reply"].get("delay_us")]
        if (
            actual[0] == expected[0] == "OK"
            and fitting_us < actual[2] <= request["max_delay_us"]
            and (actual[2] in replica_delays)
        ):
            print(
                f"note: delay_us {actual[2]}, not {fitting_us}; the delays that {url} may have found: {replica_delays}"
            )
            expected[2] = actual[2]
        written = [event["reply"]] if event["outcome"] == "OK" else []
        if actual != expected and self.load_returned_paths(*written):
            return
        self.probes.expect_equal("the outcome and delay equal the oracle's", actual, expected, [event, replica_delays])
        if event["outcome"] == "OK":
            self.held[reservation_id] = event["reply"]
            if previous:
                self.states.append([previous, *self.held.values()])  # Before the old path is retired.
