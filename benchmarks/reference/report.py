"""Merges the results of all hosts into one report, and checks their histories as one."""

import collections
import math
import os
import pathlib
import statistics
import subprocess

from .plan import LAUNCHER, Phase, Plan, read_json, read_plan, write_json
from .sampling import parse_gc_pauses

LATENCY_KEYS = ("commit_ms", "install_ms", "write_ms", "read_ms", "restore_ms", "switchover_ms", "regional_switchover_ms",
                "flap_reroute_ms", "view_age_ms", "schedule_lag_ms")
# Every other outcome is a failure: the cluster did not decide the request.
ANSWERS = ("OK", "NOT_FOUND", "ALREADY_EXISTS", "NO_PATH", "NO_CAPACITY")
# Covers asymmetric delays, which a measurement of a clock offset cannot detect.
CLOCK_MARGIN_MILLIS = 5
CHECK_TIMEOUT_SECONDS = 3600


def sum_counts(counts: list[dict[str, int]]) -> dict[str, int]:
    return dict(sum(map(collections.Counter, counts), collections.Counter()))


def merge_rows(rows: list[dict]) -> dict:
    """Sums the rates and counts of one phase's load generators, and takes the worst of each latency."""
    outcome_counts = sum_counts([row["outcome_counts"] for row in rows])
    merged = {"writes_per_second": round(sum(row["writes_per_second"] for row in rows)),
              "outcome_counts": outcome_counts,
              "failure_count": sum(count for outcome, count in outcome_counts.items() if outcome not in ANSWERS),
              "not_installed_count": sum(row["not_installed_count"] for row in rows),
              "longest_write_gap_ms": max(row["longest_write_gap_ms"] for row in rows)}
    for key in LATENCY_KEYS:
        if summaries := [row[key] for row in rows if key in row]:
            merged[key] = {name: max(summary[name] for summary in summaries) for name in ("p50", "p99", "max")}
            merged[key]["count"] = sum(summary["count"] for summary in summaries)
    return merged


def count_acknowledged_writes(report: dict, start_seconds: int, end_seconds: int) -> int:
    """Counts by the time of the reply, so that a backlog that drains later does not count as goodput."""
    return sum(interval[key]["count"] for interval in report["timeline"] for key in ("commit_ms", "install_ms")
               if key in interval and start_seconds * 1000 <= interval["at_ms"] < end_seconds * 1000)


def create_partition_option(events: list[dict]) -> str:
    """Declares the period in which all controllers of one phase's minority were cut off."""
    start_times = {event["target"]: event["epoch_ms"] for event in events if event["event"] == "partition"}
    end_time = min(event["epoch_ms"] for event in events if event["event"] == "heal")
    return f"--partition={max(start_times.values())}-{end_time}={','.join(sorted(start_times))}"


class Results:
    """The files that the hosts uploaded."""

    def __init__(self, directory: pathlib.Path) -> None:
        self.directory = directory
        self.plan: Plan = read_plan(directory)
        self.records = {host: read_json(directory / host.address / "host.json") for host in self.plan.hosts}
        self.reports = {generator_id: read_json(directory / host.address / f"{generator_id}.json")
                        for generator_id, host in self.plan.load_generators.items()}
        self.gc_pauses = {controller_id: [pause for path in (directory / host.address).glob("gc-*.log")
                                          for pause in parse_gc_pauses(path.read_text())]
                          for controller_id, host in self.plan.controllers.items()}
        self.origin_millis = self.reports["g1"]["origin_epoch_ms"]

    def collect_events(self, start_seconds: int, phase: Phase) -> list[dict]:
        """Returns the faults that `phase` injected, and the changes of the leader during it."""
        events = [event | {"at_ms": event["epoch_ms"] - self.origin_millis}
                  for record in self.records.values() for event in record["events"] if event["phase"] == phase.name]
        samples = self.reports["g1"]["cluster_history"]
        observed = [{"event": "new_leader", "target": sample["leader"], "at_ms": sample["at_ms"]}
                    for previous, sample in zip(samples, samples[1:]) if sample["leader"] not in ("", previous["leader"])]
        observed += [{"event": f"{event['event']}_switch", "target": event["targets"][0], "at_ms": event["at_ms"]}
                     for event in self.reports["g1"]["events"]]
        events += [event for event in observed if 0 <= event["at_ms"] / 1000 - start_seconds < phase.seconds]
        return sorted(events, key=lambda event: event["at_ms"])

    def collect_usage(self, phase: Phase, hosts_by_id: dict) -> dict[str, dict]:
        usages = {process_id: self.records[host]["phases"][phase.name] for process_id, host in hosts_by_id.items()}
        return {process_id: {"id": process_id, "region": hosts_by_id[process_id].region, "host": usage["host"],
                             **usage["processes"][process_id]} for process_id, usage in usages.items()}

    def summarize_resources(self, start_seconds: int, phase: Phase) -> dict:
        controllers = self.collect_usage(phase, self.plan.controllers)
        votes = collections.Counter(usage.pop("leader") for usage in controllers.values())
        leader_id = max(controllers, key=lambda controller_id: votes[controller_id])
        counters = sum_counts([usage.pop("counters") for usage in controllers.values()])
        for controller_id, usage in controllers.items():
            pauses = [pause_millis for end_time, pause_millis in self.gc_pauses[controller_id]
                      if 0 <= end_time - self.origin_millis / 1000 - start_seconds < phase.seconds]
            usage["gc"] = {"pause_count": len(pauses), "total_ms": round(sum(pauses)), "max_ms": round(max(pauses, default=0))}
        resident_mib = [usage["peak_resident_mib"] for usage in controllers.values()]
        followers = sorted((usage for usage in controllers.values() if usage["id"] != leader_id), key=lambda usage: usage["cores"])
        processes = {"leader": controllers[leader_id]} if votes[leader_id] else {}
        if followers:
            processes |= {"median_follower": followers[len(followers) // 2], "busiest_follower": followers[-1]}
        for name, hosts_by_id in [("busiest_emulator", self.plan.emulators), ("busiest_load_generator", self.plan.load_generators)]:
            processes[name] = max(self.collect_usage(phase, hosts_by_id).values(), key=lambda usage: usage["cores"])
        return {"peak_resident_mib": {"median": statistics.median_high(resident_mib), "max": max(resident_mib)},
                "max_stolen_cores": max(record["phases"][phase.name]["host"]["stolen_cores"] for record in self.records.values()),
                "processes": processes, "controller_counters": counters}

    def merge_phase(self, index: int, start_seconds: int, phase: Phase) -> dict:
        rows_by_region = collections.defaultdict(list)
        for generator_id, host in self.plan.load_generators.items():
            rows_by_region[host.region].append(self.reports[generator_id]["phases"][index])
        acknowledged_count = sum(count_acknowledged_writes(report, start_seconds, start_seconds + phase.seconds)
                                 for report in self.reports.values())
        return {"name": phase.name, "at_ms": start_seconds * 1000, "seconds": phase.seconds, "fault": phase.fault,
                "offered_writes_per_second": phase.writes_per_second,
                "goodput_per_second": round(acknowledged_count / phase.seconds),
                **merge_rows([row for rows in rows_by_region.values() for row in rows]),
                "regions": {region: merge_rows(rows) for region, rows in rows_by_region.items()},
                "events": self.collect_events(start_seconds, phase),
                **self.summarize_resources(start_seconds, phase)}

    def find_errors(self, phases: list[dict]) -> list[str]:
        errors = [f"{host.address}: {error}" for host, record in self.records.items() for error in record["errors"]]
        for generator_id, report in self.reports.items():
            if report["origin_epoch_ms"] != self.origin_millis:
                errors.append(f"{generator_id} started {report['origin_epoch_ms'] - self.origin_millis} ms after g1")
        for phase in phases:
            for name, expected_count in self.count_expected_events(phase).items():
                actual_count = sum(event["event"] == name for event in phase["events"])
                if actual_count != expected_count:
                    errors.append(f"phase {phase['name']}: {name} had {actual_count} targets, expected {expected_count}")
        return errors

    def count_expected_events(self, phase: dict) -> dict[str, int]:
        if phase["fault"] == "fail_switch_and_region":
            killed_id = next((event["target"] for event in phase["events"] if event["event"] == "kill"), "c1")
            return {"fail_switch": 1, "kill": len(self.plan.select_region(killed_id))}
        if phase["fault"] == "partition":
            return {"partition": len(self.plan.select_minority("c1"))}
        return {phase["fault"]: 1} if phase["fault"] else {}

    def create_report(self) -> dict:
        phases = [self.merge_phase(index, *entry) for index, entry in enumerate(self.plan.get_schedule())]
        offsets_millis = [abs(offset) for record in self.records.values() for offset in record["clock_offsets_ms"]]
        restoration = sum_counts([report["restoration"] for report in self.reports.values() if "restoration" in report])
        restoration.pop("max_ingress_write_count", None)
        switchover = sum_counts([report.get("switchover", {}) for report in self.reports.values()])
        flap_reroute = sum_counts([report.get("flap_reroute", {}) for report in self.reports.values()])
        return {"controller_count": len(self.plan.controllers), "switch_count": self.plan.switch_count,
                "origin_epoch_ms": self.origin_millis, "clock_error_ms": math.ceil(max(offsets_millis)) + CLOCK_MARGIN_MILLIS,
                "restoration": restoration, "switchover": switchover, "flap_reroute": flap_reroute,
                "errors": self.find_errors(phases), "phases": phases}

    def check_history(self, report: dict) -> dict:
        files = [self.directory / host.address / f"{generator_id}.history" for generator_id, host in self.plan.load_generators.items()]
        partitions = [create_partition_option(phase["events"]) for phase in report["phases"]
                      if any(event["event"] == "heal" for event in phase["events"])]
        java_options = f"-XX:MaxRAMPercentage=80 -XX:+UseParallelGC {os.environ.get('NETQUORUM_JAVA_OPTIONS', '')}"
        result = subprocess.run([LAUNCHER, "check", f"--clock-error-ms={report['clock_error_ms']}", *partitions, *files],
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=CHECK_TIMEOUT_SECONDS,
                                env=os.environ | {"NETQUORUM_JAVA_OPTIONS": java_options})
        return {"passed": result.returncode == 0, "output": result.stdout.splitlines()}


def format_table(rows: list[list]) -> str:
    widths = [max(len(str(cell)) for cell in column) for column in zip(*rows)]
    return "".join("  ".join(str(cell).ljust(width) for cell, width in zip(row, widths)).rstrip() + "\n" for row in rows)


def format_latency(phase: dict, key: str) -> str:
    return f"{phase[key]['p50']:.0f}/{phase[key]['p99']:.0f}" if key in phase else "-"


def format_report(report: dict) -> str:
    phase_rows = [["phase", "offered/s", "goodput/s", "commit", "installed", "restored", "switched", "lag", "gap", "refused", "failed",
                   "not installed", "MiB median/max", "stolen cores"]]
    process_rows = [["phase", "process", "id", "host cores", "cores", "MiB", "GC ms total/max", "busiest threads"]]
    event_lines = []
    for phase in report["phases"]:
        phase_rows.append([
            phase["name"], phase["offered_writes_per_second"], phase["goodput_per_second"],
            *(format_latency(phase, key) for key in ("commit_ms", "install_ms", "restore_ms", "switchover_ms", "schedule_lag_ms")),
            round(phase["longest_write_gap_ms"]), sum(phase["outcome_counts"].get(outcome, 0) for outcome in ANSWERS[1:]),
            phase["failure_count"], phase["not_installed_count"], "{median}/{max}".format(**phase["peak_resident_mib"]),
            phase["max_stolen_cores"]])
        for role, usage in phase["processes"].items():
            process_rows.append([
                phase["name"], role, f"{usage['id']} {usage['region']}", "{busy_cores:.1f}/{core_count}".format(**usage["host"]),
                usage["cores"], usage["peak_resident_mib"], "{total_ms}/{max_ms}".format(**usage["gc"]) if "gc" in usage else "-",
                ", ".join(f"{name} {cores:.2f}" for name, cores in usage["thread_cores"][:5])])
        events = [event for event in phase["events"] if event["event"] not in ("partition", "heal")]
        event_lines += [f"{phase['name']}: {(event['at_ms'] - phase['at_ms']) / 1000:.1f} s {event['event']} {event['target']}\n"
                        for event in events]
    return "\n".join([format_table(process_rows), "".join(event_lines),
                      "Latencies are the p50/p99 of the worst region, in ms.\n" + format_table(phase_rows),
                      f"Restoration: {report['restoration']}", f"Switchover: {report['switchover']}",
                      *(f"ERROR {error}" for error in report["errors"])])


def merge_results(directory: pathlib.Path, report_file: pathlib.Path) -> bool:
    """Writes and prints the report. Returns whether the run had no error and its history passed."""
    results = Results(directory)
    report = results.create_report()
    # The check takes much longer than the merge, so the figures are available first.
    write_json(report_file, report)
    print(format_report(report), flush=True)
    report["check"] = results.check_history(report)
    write_json(report_file, report)
    print("\n".join(report["check"]["output"]))
    return report["check"]["passed"] and not report["errors"]
