"""Shows that each check accepts a correct history and rejects a corrupted one."""

import concurrent.futures
import itertools
import os
import pathlib
import random
import socketserver
import sys
import threading
import unittest
from unittest import mock

import grpc

sys.path.append(str(pathlib.Path(__file__).resolve().parent.parent))

import checks
import linearizability
from harness.client import Recorder
from harness.grpc_client import GrpcClient
from harness.waiting import get_time

LINK = {"source": "a", "target": "b", "source_port": 1, "target_port": 1, "capacity_mbps": 100, "delay_us": 10}
REQUEST = {"source": "a", "destination": "b", "bandwidth_mbps": 60, "max_delay_us": 10}
RESERVATION = {
    **REQUEST,
    "id": "r",
    "state": "INSTALLED",
    "revision": 5,
    "delay_us": 10,
    "path": [{"switch": "a", "in_port": 0, "out_port": 1}, {"switch": "b", "in_port": 1, "out_port": 0}],
}


def create_history():
    """Returns a correct sequential history with evidence for every check, as {label: event}."""

    def create_view(op, **link):
        return {"op": op, "session": 1, "reply": {"age_ms": 100, "links": [{**LINK, **link}]}}

    owner = {"switch": "a", "controller": "c1", "epoch": 2}
    change = {"op": "network", "switch": "a", "port": 1, "directions": [["a", 1], ["b", 1]]}
    watch = {
        "op": "watch",
        "watcher": 0,
        "stream_start": 8,
        "reply": {"reset": False, "changed": [RESERVATION], "released_ids": [], "resume_index": 5},
    }
    status = {"op": "status", "reply": {"leader": "c1", "term": 2, "problems": []}}
    guarded = {**RESERVATION, "id": "g", "revision": 6}
    resize = {
        "op": "resize",
        "id": "g",
        "request": {"bandwidth_mbps": 20, "expected_revision": 6},
        "reply": {**guarded, "bandwidth_mbps": 20, "revision": 8},
    }
    unanswered = {
        "op": "health",
        "outcome": "NO_REPLY",
        "status": 0,
        "start": 102,
        "end": 110,
        "timed_out": False,
        "connection_time": 101,
    }
    exclusive = {"id": "e", "exclusive": True, "status": 200, "first_start": 300}
    exclusive_reserve = {
        **exclusive,
        "op": "reserve",
        "request": {**REQUEST, "request_id": 1},
        "reply": {**RESERVATION, "id": "e"},
    }
    exclusive_release = {
        **exclusive,
        "op": "release",
        "request": {"request_id": 2, "expected_revision": 5},
        "reply": {"confirmed": True},
    }
    events = {
        "inventory": {"op": "inventory", "reply": {"links": [LINK, {**LINK, "source_port": 2, "target_port": 2}]}},
        "refused": {
            "op": "reserve",
            "id": "x",
            "outcome": "NO_PATH",
            "status": 409,
            "request": {**REQUEST, "max_delay_us": 9},
            "reply": {"message": "no path"},
        },
        "slow_disks": {"op": "slow_disks", "delay_seconds": 0.4, "end": 3.9},
        "reserve": {"op": "reserve", "id": "r", "permanent": True, "request": REQUEST, "reply": RESERVATION},
        "get": {"op": "get", "id": "r", "reply": RESERVATION},
        "minority": {"op": "minority", "urls": ["c1"], "end": 9.9},
        "isolated": {
            "op": "release",
            "id": "r",
            "outcome": "NO_QUORUM",
            "status": "UNAVAILABLE",
            "reply": {"message": "no quorum"},
        },
        "majority_owner": {"op": "owner_change", "url": "c2", "reply": owner},
        "minority_owner": {"op": "owner_change", "reply": owner},
        "watch": {**watch, "reply": {**watch["reply"], "reset": True}},
        "later_watch": watch,
        "rollback": {"op": "rollback"},
        "listing": {"op": "listing", "final": True, "reply": {"reservations": [RESERVATION]}},
        "page": {"op": "page", "reply": {"reservations": [RESERVATION]}},
        "links": {"op": "links", "reply": {"links": [{**LINK, "reserved_mbps": 60, "retiring_mbps": 40}]}},
        "master": {"op": "master", "reply": owner},
        "owner": {"op": "owner", "reply": owner},
        "later_owner": {"op": "owner", "reply": owner},
        "command": {"op": "command", "epoch": 2, "newest_epoch": 2},
        "down": change,
        "view": create_view("topology", state="DOWN"),
        "later_view": create_view("topology", state="DOWN"),
        "load": create_view("load", transmitted_bytes=5),
        "later_load": create_view("load", transmitted_bytes=6),
        "up": change,
        "switch_pause": {"op": "switch_pause", "switch": "b", "start": 25.95, "end": 26.9},
        "paused_view": create_view("topology", state="UP"),
        "slow_get": {"op": "get", "id": "r", "reply": RESERVATION, "end": 99},
        "status": status,
        "later_status": status,
        "missed_change": {"op": "missed_change", "urls": ["c1"], "start": 200, "end": 203},
        "minority_view": {
            "op": "load",
            "start": 201,
            "end": 202,
            "reply": {"age_ms": 1, "inventory_age_ms": 1000, "links": []},
        },
        "guarded_reserve": {"op": "reserve", "id": "g", "request": REQUEST, "reply": guarded},
        "abandoned": {
            "op": "resize",
            "id": "g",
            "outcome": "NO_REPLY",
            "abandoned": True,
            "request": {"bandwidth_mbps": 10},
        },
        "guarded_get": {"op": "get", "id": "g", "reply": guarded},
        "guarded_resize": resize,
        "mismatch": {**resize, "outcome": "REVISION_MISMATCH"},
        "resized_get": {"op": "get", "id": "g", "reply": resize["reply"]},
        "guarded_release": {"op": "release", "id": "g", "request": {"expected_revision": 8}},
        "cancel": {"op": "release", "id": "c", "outcome": "NOT_FOUND", "request": {"cancel_request_id": 7}},
        "cancelled": {"op": "reserve", "id": "c", "outcome": "NOT_FOUND", "request": {**REQUEST, "request_id": 7}},
        "shed": {"op": "reserve", "id": "s", "outcome": "OVERLOADED"},
        "full_state": {"op": "full_state", "reply": {"reservations": [RESERVATION]}},
        "exclusive_reserve": {**exclusive_reserve, "must_fit": True},
        "unknown_release": {**exclusive_release, "outcome": "NO_REPLY", "start": 300, "end": 300.1},
        "early_get": {"op": "get", "id": "e", "outcome": "NOT_FOUND", "start": 300.12, "end": 300.15},
        "retried_release": {**exclusive_release, "start": 300.2, "end": 300.3},
        "repeated_release": {**exclusive_release, "repeated": True, "start": 300.4, "end": 300.5},
        "freed_link": {
            "op": "links",
            "request": {"switch": "a"},
            "expected_mbps": 0,
            "write_start": 300,
            "start": 300.4,
            "end": 300.9,
            "reply": {"links": [{**LINK, "reserved_mbps": 0, "retiring_mbps": 0}]},
        },
        "repeated_reserve": {**exclusive_reserve, "repeated": True, "outcome": "NOT_FOUND", "start": 301, "end": 302},
        "released_get": {
            "op": "get",
            "id": "e",
            "outcome": "NOT_FOUND",
            "reply": exclusive_reserve["reply"],
            "start": 303,
            "end": 304,
        },
        "protected_reserve": {
            "op": "reserve",
            "id": "p",
            "request": REQUEST,
            "start": 400,
            "end": 401,
            "reply": {
                **RESERVATION,
                "id": "p",
                "revision": 9,
                "standby_delay_us": 10,
                "standby_path": [
                    {"switch": "a", "in_port": 0, "out_port": 2},
                    {"switch": "b", "in_port": 2, "out_port": 0},
                ],
            },
        },
        "revocation": {"op": "revoke_token", "id": "t"},
        "revoked": {
            "op": "get",
            "id": "t",
            "token_name": "t",
            "outcome": "UNAUTHENTICATED",
            "status": 401,
            "reply": {"message": "unknown token"},
        },
        "quorums": {
            "op": "quorums",
            "controller_count": 5,
            "reply": {"quorums": [{"class": "reservation", "write_quorum": 3, "read_quorum": 3}]},
        },
        "healthy": {"op": "healthy", "urls": ["c1"], "start": 100, "end": 120},
        "timeout": {**unanswered, "timed_out": True},
        "old_connection": {**unanswered, "connection_time": 99},
        "during_fault": {**unanswered, "end": 121},
        "answered": {**unanswered, "outcome": "OK", "status": 200},
        "expectation": {"op": "expectation", "actual": 1, "expected": 1},
    }
    return {
        label: {"start": index, "end": index + 0.5, "outcome": "OK", "url": "c1", "request": {}, **event}
        for index, (label, event) in enumerate(events.items())
    }


def replace_value(container, path, value):
    key, *rest = path
    copy = container.copy()
    key = int(key) if isinstance(copy, list) else key
    copy[key] = replace_value(copy[key], rest, value) if rest else value
    return copy


# (check, path of the corrupted value, its new value)
CORRUPTIONS = [
    (checks.check_durability, "listing.reply.reservations", []),
    (checks.check_linearizability, "get.outcome", "NOT_FOUND"),
    (checks.check_linearizability, "get.reply.bandwidth_mbps", 61),
    (checks.check_linearizability, "listing.reply.reservations", []),
    (checks.check_linearizability, "reserve.outcome", "OVERLOADED"),
    (checks.check_revisions, "get.reply.revision", 4),
    (checks.check_revisions, "get.reply.state", "COMMITTED"),
    (checks.check_revisions, "page.reply.reservations.0.state", "COMMITTED"),
    (checks.check_revisions, "slow_get.reply.state", "COMMITTED"),
    (checks.check_revisions, "full_state.reply.reservations.0.state", "COMMITTED"),
    (checks.check_revisions, "later_watch.reply.changed.0.revision", 6),
    (checks.check_watch_order, "later_watch.reply.changed.0.state", "COMMITTED"),
    (checks.check_freed_links, "freed_link.reply.links.0.retiring_mbps", 60),
    (checks.check_freed_links, "freed_link.reply.links.0.reserved_mbps", 60),
    (checks.check_freed_capacity, "exclusive_reserve.outcome", "NO_CAPACITY"),
    (checks.check_definite_errors, "later_watch.reply.changed.0.id", "s"),
    (checks.check_definite_errors, "page.reply.reservations.0.id", "s"),
    (checks.check_definite_errors, "guarded_release.id", "s"),
    (checks.check_repeated_writes, "repeated_release.outcome", "NOT_FOUND"),
    (checks.check_repeated_writes, "repeated_release.reply.confirmed", False),
    (checks.check_repeated_writes, "repeated_reserve.outcome", "ALREADY_EXISTS"),
    (checks.check_exclusive_revisions, "retried_release.outcome", "REVISION_MISMATCH"),
    (checks.check_linearizability, "released_get.outcome", "OK"),
    (checks.check_linearizability, "unknown_release.outcome", "NO_QUORUM"),
    (checks.check_capacity, "links.reply.links.0.retiring_mbps", 41),
    (checks.check_capacity, "page.reply.reservations", [RESERVATION] * 2),
    (checks.check_owner_uniqueness, "master.reply.controller", "c2"),
    (checks.check_epochs, "later_owner.reply.epoch", 1),
    (checks.check_fencing, "command.epoch", 1),
    (checks.check_fencing, "command.epoch", None),
    (checks.check_age_labels, "view.reply.age_ms", 501),
    (checks.check_age_truth, "view.reply.links.0.state", "UP"),
    (checks.check_paused_switch_ages, "paused_view.reply.age_ms", 49),
    (checks.check_sessions, "later_view.reply.links.0.state", "UP"),
    (checks.check_sessions, "later_load.reply.links.0.transmitted_bytes", 4),
    (checks.check_minority, "isolated.outcome", "OK"),
    (checks.check_minority_owners, "minority_owner.reply.epoch", 3),
    (checks.check_minority_owners, "majority_owner.end", 20),
    (checks.check_owner_uniqueness, "minority_owner.reply.controller", "c2"),
    (checks.check_syncs, "reserve.end", 3.3),
    (checks.check_watch_gaps, "watch.reply.changed", []),
    (checks.check_watch_gaps, "watch.reply.changed", [{**RESERVATION, "id": "g", "revision": 6}]),
    (checks.check_watch_order, "later_watch.reply.changed.0.revision", 4),
    (checks.check_revision_values, "watch.reply.changed.0.bandwidth_mbps", 61),
    (checks.check_errors, "isolated.status", "INTERNAL"),
    (checks.check_catch_up, "listing.reply.reservations", []),
    (checks.check_paths, "get.reply.path.1.in_port", 2),
    (checks.check_paths, "get.reply.max_delay_us", 9),
    (checks.check_paths, "protected_reserve.reply.standby_delay_us", 9),
    (checks.check_standby_paths, "protected_reserve.reply.standby_path", RESERVATION["path"]),
    (checks.check_no_path, "refused.request.max_delay_us", 10),
    (checks.check_no_path, "refused.request", {**REQUEST, "protection": "STANDBY"}),
    (checks.check_paging, "listing.reply.reservations", [RESERVATION] * 2),
    (checks.check_errors, "refused.status", 500),
    (checks.check_replies, "answered.outcome", "NO_REPLY"),
    (checks.check_replies, "answered.outcome", "NOT_SENT"),
    (checks.check_replies, "timeout.timed_out", False),
    (checks.check_replies, "old_connection.connection_time", 101),
    (checks.check_replies, "during_fault.end", 119),
    (checks.check_leaders, "later_status.reply.leader", "c2"),
    (checks.check_leaders, "status.reply.problems", ["the log has forked"]),
    (checks.check_inventory_ages, "minority_view.reply.inventory_age_ms", 999),
    (checks.check_abandoned_writes, "resized_get.reply.bandwidth_mbps", 10),
    (checks.check_expected_revisions, "mismatch.outcome", "OK"),
    (checks.check_expected_revisions, "mismatch.request.expected_revision", 8),
    (checks.check_expected_revisions, "mismatch.request.expected_revision", 0),
    (checks.check_expected_revisions, "guarded_get.reply", {**RESERVATION, "id": "g", "revision": 7, "delay_us": 9}),
    (checks.check_expected_revisions, "guarded_resize.reply.revision", 6),
    (checks.check_expected_revisions, "resized_get.reply.revision", 9),
    (checks.check_linearizability, "cancel.outcome", "REVISION_MISMATCH"),
    (checks.check_minority, "isolated.outcome", "REVISION_MISMATCH"),
    (checks.check_cancellations, "cancelled.outcome", "OK"),
    (checks.check_cancellations, "listing.reply.reservations.0.id", "c"),
    (checks.check_refused_reserves, "cancelled.request.request_id", 8),
    (checks.check_refused_reserves, "cancel.outcome", "NO_QUORUM"),
    (checks.check_revocations, "revoked.outcome", "NOT_FOUND"),
    (checks.check_quorums, "quorums.reply.quorums.0.read_quorum", 2),
    (checks.check_expectations, "expectation.actual", 2),
]


def has_legal_order(events):
    """Tries every order of every subset of the unknown writes."""
    required = [event for event in events if event["outcome"] != "NO_REPLY"]
    for count in range(len(required), len(events) + 1):
        for order in itertools.permutations(events, count):
            if all(event in order for event in required) and not any(
                later in required and later["end"] < earlier["start"]
                for earlier, later in itertools.combinations(order, 2)
            ):
                states = itertools.accumulate([None, *order], linearizability.apply_operation)
                if linearizability.ILLEGAL not in states:
                    return True
    return False


class ChecksTest(unittest.TestCase):
    def test_correct_history_passes_with_evidence_for_every_check(self):
        for name, (evidence_count, violations) in checks.run_checks(list(create_history().values())).items():
            self.assertEqual((evidence_count > 0, violations), (True, []), name)

    def test_every_check_rejects_a_corrupted_history(self):
        self.assertEqual({check for check, _, _ in CORRUPTIONS}, set(checks.CHECKS.values()))
        for check, path, value in CORRUPTIONS:
            events = list(replace_value(create_history(), path.split("."), value).values())
            self.assertIn(False, [holds for holds, _ in check(events)], f"{check.__name__}: {path}")

    def test_one_path_does_not_refute_no_path_of_a_protected_reserve(self):
        history = create_history()
        history["inventory"]["reply"]["links"][1]["delay_us"] = 11
        history["refused"]["request"] = {**REQUEST, "protection": "STANDBY"}
        self.assertEqual([holds for holds, _ in checks.check_no_path(list(history.values()))], [True])

    def test_linearizability_search_agrees_with_exhaustive_search(self):
        generator, verdicts = random.Random(1), set()
        for _ in range(2000):
            events = []
            for _ in range(5):
                op = generator.choice(["reserve", "reserve", "resize", "release", "get"])
                value = {**REQUEST, "bandwidth_mbps": generator.randint(1, 2)}
                start = generator.random()
                outcomes = ["OK", "OK", "ALREADY_EXISTS" if op == "reserve" else "NOT_FOUND"]
                events.append(
                    {
                        "op": op,
                        "request": value,
                        "reply": value,
                        "start": start,
                        "end": start + generator.random(),
                        "outcome": generator.choice(outcomes + ["NO_REPLY"] * (op != "get")),
                    }
                )
            verdicts.add(expected := has_legal_order(events))
            self.assertEqual(linearizability.find_violation(events) is None, expected, events)
        self.assertEqual(verdicts, {True, False})


class MissingReplyTest(unittest.TestCase):
    """Runs both clients against loopback servers that send incomplete replies."""

    def start_http_server(self, closes_connection):
        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                while self.rfile.readline().strip():
                    pass
                self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 20000\r\n\r\n")
                if not closes_connection:
                    self.rfile.read()

        server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return server.server_address[1]

    def start_grpc_server(self, cancels_call):
        stopped = threading.Event()
        handler = grpc.unary_unary_rpc_method_handler(
            lambda _, context: context.cancel() if cancels_call else stopped.wait(), None, lambda _: b""
        )
        server = grpc.server(
            concurrent.futures.ThreadPoolExecutor(2),
            [
                grpc.method_handlers_generic_handler(
                    "netquorum.v1.ViewService",
                    {"GetLoad": grpc.unary_unary_rpc_method_handler(lambda *_: b""), "GetTopology": handler},
                )
            ],
        )
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        self.addCleanup(stopped.set)
        self.addCleanup(server.stop, None)
        return port

    def count_violations(self, port, timeout_seconds, grpc_client=None):
        url, start = f"http://127.0.0.1:{port}", get_time()
        recorder = Recorder([url], grpc_client=grpc_client)
        with mock.patch("harness.client.TIMEOUT_SECONDS", timeout_seconds):
            if grpc_client:
                self.assertEqual(grpc_client.call_method("load", url, {}, 60)["outcome"], "OK")
                event = recorder.call_grpc("topology", url, {})
            else:
                event = recorder.read_path("topology", url, "/v1/topology")
        self.assertEqual(event["status"], 0, event)
        recorder.record_event("healthy", start=start - 1, end=event["end"] + 1, urls=[url])
        return sum(not holds for holds, _ in checks.check_replies(recorder.events))

    def test_http_reply_without_a_body_is_a_violation(self):
        self.assertEqual(self.count_violations(self.start_http_server(closes_connection=True), 60), 1)

    def test_http_timeout_is_no_violation(self):
        self.assertEqual(self.count_violations(self.start_http_server(closes_connection=False), 0.2), 0)

    def test_cancelled_grpc_call_is_a_violation(self):
        self.assertEqual(self.count_violations(self.start_grpc_server(cancels_call=True), 60, GrpcClient()), 1)

    def test_grpc_timeout_is_no_violation(self):
        self.assertEqual(self.count_violations(self.start_grpc_server(cancels_call=False), 0.2, GrpcClient()), 0)


if __name__ == "__main__":
    result = unittest.main(exit=False).result
    # As in audit/run, grpcio could block the interpreter's shutdown.
    os._exit(0 if result.wasSuccessful() else 1)
