"""Shows that each condition of quorum_verdicts passes a good run and fails a bad one."""

import unittest

from quorum_verdicts import KINDS_BY_CLASS, PHASES, judge_reports


def create_setting(seconds, state_class, write_quorum, controller="c1", reason=""):
    return {
        "at_ms": seconds * 1000,
        "controller": controller,
        "class": state_class,
        "write_quorum": write_quorum,
        "read_quorum": 49 - write_quorum,
        "reason": reason,
    }


def create_samples(*samples):
    return [
        {"at_ms": seconds * 1000, "leader": leader, "live_count": live_count}
        for seconds, leader, live_count in samples
    ]


def create_report(latency_ms, changes=()):
    def create_operations():
        return {
            kinds[0]: {"read_ms": {"p50": latency_ms, "count": 1000}}
            for kinds in KINDS_BY_CLASS.values()
        }

    return {
        "phases": [{"name": phase.name, "operations": create_operations()} for phase in PHASES],
        "quorum_history": [create_setting(-9, state_class, 25) for state_class in KINDS_BY_CLASS]
        + [create_setting(seconds, "reservation", write) for seconds, write in changes],
        "cluster_history": create_samples((-9, "c1", 48), (45.2, "c1", 42), (68, "c1", 48)),
        "longest_write_gap_ms": 200,
    }


class VerdictTest(unittest.TestCase):
    def setUp(self):
        self.policy = create_report(4, [(1, 47), (17, 25), (47, 38), (70, 47)])
        self.kill = create_report(4, [(-5, 47)])
        self.reports = {
            "policy": [self.policy],
            "majority": [create_report(41)],
            "read-optimized": [create_report(3.7)],
            "kill": [self.kill],
        }

    def assert_failures(self, *expected):
        self.policy["quorum_history"].sort(key=lambda entry: entry["at_ms"])
        failures = [verdict[:3] for verdict in judge_reports(self.reports) if not verdict.passed]
        self.assertEqual(list(expected), failures)

    def add_settings(self, *settings):
        self.policy["quorum_history"] += [create_setting(*setting) for setting in settings]

    def test_good_run_passes(self):
        self.assert_failures()

    def test_slow_reads_fail_the_speed_up_and_the_ratio(self):
        self.policy["phases"][0]["operations"]["get"]["read_ms"]["p50"] = 4.3
        self.assert_failures(
            ("read-heavy", "strong", "read speed-up"), ("read-heavy", "reservation", "latency")
        )

    def test_fast_failures_count_as_timeouts(self):
        self.policy["phases"][2]["operations"]["topology"]["failure_ms"] = {"p50": 1, "count": 1}
        self.assert_failures(("storm", "topology", "latency"))

    def test_class_without_requests_fails(self):
        del self.reports["read-optimized"][0]["phases"][1]["operations"]["load"]
        self.assert_failures(("write-heavy", "load", "latency"))

    def test_late_change_at_one_controller_fails(self):
        self.add_settings((-9, "topology", 48, "c2"), (33.1, "topology", 1, "c2"))
        self.assert_failures(("storm", "topology", "settling"))

    def test_reversal_fails(self):
        self.add_settings((45.5, "topology", 3), (46, "topology", 48))
        self.assert_failures(("region-lost", "topology", "oscillation"))

    def test_reversal_of_the_read_quorum_alone_fails(self):
        self.add_settings((31, "topology", 25), (32, "topology", 25))
        self.policy["quorum_history"][-2]["read_quorum"] += 1
        self.assert_failures(("storm", "topology", "oscillation"))

    def test_two_raises_in_the_recovery_fail(self):
        self.add_settings((66, "reservation", 44))
        self.assert_failures(("recovery", "reservation", "oscillation"))

    def test_start_of_a_restarted_controller_is_not_judged(self):
        self.add_settings(
            (62, "topology", 1, "c48", "initial quorums"), (80, "topology", 48, "c48")
        )
        self.assert_failures()

    def test_leader_that_moves_back_fails(self):
        self.policy["cluster_history"][1:1] = create_samples((16, "c2", 48), (28, "c1", 48))
        self.assert_failures(("write-heavy", "leader", "oscillation"))

    def test_region_that_never_returns_fails(self):
        del self.policy["cluster_history"][-1]
        self.assert_failures(
            ("recovery", "controllers", "fault timing"), ("recovery", "reservation", "settling")
        )

    def test_long_write_gap_fails(self):
        self.kill["longest_write_gap_ms"] = 1000
        self.assert_failures(("kill", "reservation", "write gap"))

    def test_kill_below_the_largest_write_quorum_fails(self):
        self.kill["quorum_history"][-1]["write_quorum"] = 45
        self.assert_failures(("kill", "reservation", "write gap"))


if __name__ == "__main__":
    unittest.main()
