#!/usr/bin/env python3
"""Tests benchmarks/reference-cluster. ClusterTest needs root, ip and nft."""

import concurrent.futures
import dataclasses
import os
import pathlib
import subprocess
import tempfile
import threading
import unittest
import unittest.mock

from reference import breakdown, coordination, host, report, sampling
from reference.plan import FAULTS, BenchmarkError, Host, Phase, Plan, read_json, read_records, write_json

BENCHMARKS = pathlib.Path(__file__).resolve().parent
HOSTS = [Host("127.0.0.1", "seattle", 1, 1, 1), Host("127.0.0.2", "los-angeles", 1, 1, 2)]
PLAN = Plan(HOSTS, [Phase("first", 10, 900), Phase("second", 10, 1800, "fail_switch")], 300, 2000, 1, "secret")


class PlanTest(unittest.TestCase):
    def test_invalid_input_is_rejected_with_its_value(self):
        for message, create_value in [
            ("'reboot'", lambda: Phase("a", 10, 1, "reboot")),
            ("fault_until_seconds 8 <= seconds 5", lambda: Phase("a", 5, 1, "partition")),
            ("first_minority_id 'c99'", lambda: dataclasses.replace(PLAN, phases=[Phase("a", 10, 1, first_minority_id="c99")])),
            ("'a,rate=1'", lambda: Phase("a,rate=1", 5, 1)),
            ("at most one controller", lambda: Host("a", "seattle", controllers=2)),
            ("no duplicate", lambda: dataclasses.replace(PLAN, hosts=HOSTS * 2)),
            ("'miami' has no controller", lambda: dataclasses.replace(PLAN, hosts=[*HOSTS, Host("a", "miami", emulators=1)])),
        ]:
            with self.subTest(message), self.assertRaisesRegex(BenchmarkError, message):
                create_value()

    def test_phase_files_contain_every_fault(self):
        phases = [phase for path in (BENCHMARKS / "reference").glob("*phases.json") for phase in read_records(path, Phase)]
        self.assertEqual({None, *FAULTS}, {phase.fault for phase in phases})

    def test_region_fault_selects_all_controllers_of_the_leaders_region(self):
        plan = dataclasses.replace(PLAN, hosts=[*HOSTS, Host("127.0.0.3", "seattle", 1)])
        self.assertEqual([["c1", "c3"], ["c2"]], [plan.select_region("c3"), plan.select_region("c2")])

    def test_generators_of_a_region_divide_its_load(self):
        self.assertIn("--phase=name=first,duration=10,flaps=0,rate=500.000", host.create_bench_arguments(PLAN, "g1"))
        arguments = host.create_bench_arguments(PLAN, "g3")
        self.assertIn("--phase=name=first,duration=10,flaps=0,rate=250.000", arguments)
        self.assertIn("--preload=500", arguments)
        self.assertIn("--fail=12000-18000=busiest-switch", arguments)

    def test_partition_cuts_off_20_of_48_with_the_leader(self):
        plan = dataclasses.replace(PLAN, hosts=[Host(f"host{index}", "seattle", 1, 1, 1) for index in range(48)])
        self.assertEqual([f"c{number}" for number in [47, 48, *range(1, 19)]], plan.select_minority("c47"))


class ReportTest(unittest.TestCase):
    def test_merge_takes_the_worst_latency_and_counts_every_failure(self):
        merged = report.merge_rows([
            {"writes_per_second": 10, "outcome_counts": {"OK": 9, "NO_CAPACITY": 1, "OVERLOADED": 2}, "not_installed_count": 1,
             "longest_write_gap_ms": 400, "commit_ms": {"p50": 50, "p99": 60, "max": 70, "count": 9}},
            {"writes_per_second": 5, "outcome_counts": {"OK": 4, "NOT_SENT": 3, "OUTCOME_UNKNOWN": 4}, "not_installed_count": 2,
             "longest_write_gap_ms": 30, "commit_ms": {"p50": 20, "p99": 90, "max": 95, "count": 4}}])
        self.assertEqual({"p50": 50, "p99": 90, "max": 95, "count": 13}, merged["commit_ms"])
        self.assertEqual([15, 9, 3, 400], [merged[key] for key in (
            "writes_per_second", "failure_count", "not_installed_count", "longest_write_gap_ms")])

    def test_goodput_excludes_replies_after_the_phase(self):
        timeline = [{"at_ms": 500, "commit_ms": {"count": 1}}, {"at_ms": 1000, "commit_ms": {"count": 2}, "install_ms": {"count": 4}},
                    {"at_ms": 1500, "failure_ms": {"count": 8}}, {"at_ms": 2000, "install_ms": {"count": 16}}]
        self.assertEqual(6, report.count_acknowledged_writes({"timeline": timeline}, 1, 2))

    def test_partition_is_declared_only_while_it_is_complete(self):
        events = [{"event": name, "target": target, "epoch_ms": epoch_millis} for name, target, epoch_millis in [
            ("partition", "c1", 10), ("partition", "c2", 15), ("new_leader", "c3", 20), ("heal", "c2", 90), ("heal", "c1", 99)]]
        self.assertEqual("--partition=15-90=c1,c2", report.create_partition_option(events))

    def test_concurrent_collection_is_not_a_pause(self):
        self.assertEqual([(2.0, 12.5)], sampling.parse_gc_pauses(
            "[2000ms] GC(1) Pause Young (Normal) (G1 Evacuation Pause) 20M->9M(256M) 12.500ms\n"
            "[3000ms] GC(2) Concurrent Mark Cycle 80.100ms\n"))

    def test_cpu_time_of_a_restarted_process_counts_from_zero(self):
        before = {"pid": 1, "cpu_seconds": 50, "threads": {"7": ("state", 40)}}
        after = {"pid": 2, "cpu_seconds": 5, "threads": {"7": ("state", 2)}}
        self.assertEqual({"cores": 0.5, "thread_cores": [("state", 0.2)]}, sampling.compute_process_usage(before, after, 10))


class BreakdownTest(unittest.TestCase):
    def test_age_moves_an_event_back(self):
        self.assertEqual([(26, breakdown.Event(1.25, "RECEIVED", "c1"))], breakdown.parse_events(
            "1970-01-01T00:00:01.000Z INFO Readiness - ready\n"
            "1970-01-01T00:00:01.500Z DEBUG PathStage - RECEIVED slot=26 age_us=250000\n", "c1"))

    def test_repeated_detection_belongs_to_the_unfinished_restoration(self):
        stages = ["WRITTEN", "RECEIVED", "WRITTEN", "DETECTED", "PROPOSED", "DETECTED", "PROPOSED", "WRITTEN", "DETECTED"]
        traces = breakdown.group_traces([breakdown.Event(time, stage, "c1") for time, stage in enumerate(stages)])
        self.assertEqual([{"RECEIVED": 1, "WRITTEN": 2}, {"DETECTED": 3, "PROPOSED": 4, "WRITTEN": 7}, {"DETECTED": 8}],
                         [{stage: event.time for stage, event in trace.items()} for trace in traces])


class CoordinationTest(unittest.TestCase):
    def setUp(self):
        self.directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(unittest.mock.patch.object(coordination, "COORDINATOR_PORT", 0))
        server = self.enterContext(coordination.CoordinatorServer(PLAN, self.directory))
        coordination.COORDINATOR_PORT = server.server_port
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        self.clients = [coordination.CoordinatorClient(PLAN, entry.address) for entry in HOSTS]

    def test_barrier_waits_for_all_hosts_and_returns_one_time(self):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            first = pool.submit(self.clients[0].await_barrier, "ready")
            self.assertFalse(concurrent.futures.wait([first], timeout=0.2).done)
            self.assertEqual(self.clients[1].await_barrier("ready"), first.result())

    def test_failure_of_one_host_reaches_the_others(self):
        self.clients[1].report_failure("c2 exited with 1")
        for call in (self.clients[0].require_no_failure, lambda: self.clients[0].await_barrier("ready")):
            self.assertRaisesRegex(BenchmarkError, "host 127.0.0.2 failed: c2 exited with 1", call)

    def test_host_with_another_plan_is_refused(self):
        client = coordination.CoordinatorClient(dataclasses.replace(PLAN, secret="other"), "127.0.0.2")
        self.assertRaisesRegex(BenchmarkError, "the secret differs", client.await_server)

    def test_upload_cannot_leave_the_results_directory(self):
        self.assertRaisesRegex(BenchmarkError, "invalid path", self.clients[1].send_request, "upload", "../file")
        self.assertRaisesRegex(BenchmarkError, "invalid path", coordination.CoordinatorClient(PLAN, "..").send_request, "upload", "file")


class ClusterTest(unittest.TestCase):
    """Runs the three steps, with a network namespace for each of three hosts."""

    def run_step(self, *arguments, namespace=None, expected_exit_code=0):
        prefix = ["ip", "netns", "exec", namespace] if namespace else []
        # Unlike the timeout of subprocess.run, this one sends SIGTERM, so the step stops its processes.
        result = subprocess.run(["timeout", "600", *prefix, BENCHMARKS / "reference-cluster", *arguments],
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.assertEqual(expected_exit_code, result.returncode, result.stdout)
        return result.stdout

    def create_namespace(self, suffix, *commands):
        name = f"netquorum-reference-{os.getpid()}-{suffix}"
        subprocess.run(["ip", "netns", "add", name], check=True)
        self.addCleanup(subprocess.run, ["ip", "netns", "delete", name])
        subprocess.run(["ip", "-n", name, "-batch", "-"], input="\n".join(["link set lo up", *commands, ""]), text=True, check=True)
        return name

    def create_network(self, addresses):
        bridge = self.create_namespace("bridge", "link add bridge0 up type bridge")
        namespaces = {}
        for index, address in enumerate(addresses):
            namespaces[address] = self.create_namespace(
                index, f"link add eth0 up type veth peer name port{index} netns {bridge}", f"address add {address}/24 dev eth0")
            subprocess.run(["ip", "-n", bridge, "link", "set", f"port{index}", "master", "bridge0", "up"], check=True)
        return namespaces

    def test_every_fault_is_injected_and_the_history_is_checked(self):
        directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        hosts = [Host("192.0.2.1", "seattle", 1, 1, 1), Host("192.0.2.2", "seattle", 1), Host("192.0.2.3", "los-angeles", 1, 1, 1)]
        phases = [Phase("partition", 10, 50, "partition"), Phase("transfer", 7, 50, "transfer_leadership", 2, 4),
                  Phase("switch", 8, 50, "fail_switch"), Phase("kill", 5, 50, "kill_leader", 2, 4)]
        write_json(directory / "hosts.json", list(map(dataclasses.asdict, hosts)))
        write_json(directory / "phases.json", list(map(dataclasses.asdict, phases)))
        self.run_step("prepare", directory / "hosts.json", directory / "prepared", "--phases", directory / "phases.json", "--switches=90")
        with concurrent.futures.ThreadPoolExecutor(len(hosts)) as pool:
            runs = [pool.submit(self.run_step, "run", directory / "prepared", directory / address, "--host", address, namespace=namespace)
                    for address, namespace in self.create_network([entry.address for entry in hosts]).items()]
        for run in runs:
            run.result()
        results = directory / "192.0.2.1" / "results"
        output = self.run_step("merge", results, directory / "report.json")

        self.assertRegex(output, r"P1 durability +ok")
        self.assertRegex(output, r"final rules equal paths +ok")
        merged = read_json(directory / "report.json")
        for phase in merged["phases"]:
            self.assertEqual({"seattle", "los-angeles"}, set(phase["regions"]))
            self.assertGreater(phase["processes"]["median_follower"]["peak_resident_mib"], 0)
        self.assertIn("new_leader", [event["event"] for event in merged["phases"][0]["events"]], output)
        # The second load generator did not inject the switch failure.
        self.assertGreater(read_json(results / "192.0.2.3" / "g2.json")["restoration"]["restored_count"], 0)

        self.assertRegex(self.run_step("explain", results), r"HOPS_CONFIRMED +-?\d+ / ")

        history_file = results / "192.0.2.3" / "g2.history"
        history = history_file.read_bytes()
        history_file.write_bytes(history[:len(history) // 2])
        self.assertIn("g2.history", self.run_step("merge", results, directory / "report.json", expected_exit_code=1))
        history_file.write_bytes(history)
        for path in results.glob("*/host.json"):
            write_json(path, read_json(path) | {"events": []})
        self.assertIn("kill_leader had 0 targets", self.run_step("merge", results, directory / "report.json", expected_exit_code=1))


if __name__ == "__main__":
    unittest.main()
