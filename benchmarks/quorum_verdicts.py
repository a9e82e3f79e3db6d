"""Judges the reports of adaptive-quorums; journal/figures-adaptive-quorums.md defines each condition."""

import math
from collections import defaultdict
from itertools import pairwise
from typing import NamedTuple

MAX_LATENCY_RATIO = 1.1
MIN_READ_SPEED_UP = 10
MAX_SETTLING_SECONDS = 3
MAX_WRITE_GAP_MS = 1000
FAILURE_LATENCY_MS = 10_000
STABLE_LIVE_COUNT_SECONDS = 1
MEASURED_SECONDS = 12
FIXED_SETTINGS = ("majority", "read-optimized")
ANSWER_METRICS = ("read_ms", "view_read_ms", "commit_ms", "install_ms", "refusal_ms")
KINDS_BY_CLASS = {
    "reservation": ("get", "reserve", "resize", "release"),
    "ownership": ("owner",),
    "topology": ("topology",),
    "load": ("load",),
}
LINEARIZABLE_KINDS = {"all": ("get", "owner"), "reservation": ("get",), "ownership": ("owner",)}


class Phase(NamedTuple):
    name: str
    start_seconds: float
    end_seconds: float


PHASES = [
    Phase("read-heavy", 0, 15),
    Phase("write-heavy", 15, 30),
    Phase("storm", 30, 45),
    Phase("region-lost", 45, 60),
    Phase("recovery", 60, 90),
]
REGION_LOST, RECOVERY = PHASES[-2:]


class Verdict(NamedTuple):
    phase: str
    subject: str
    condition: str
    passed: bool
    measured: str


def compute_latency_ms(reports, phase_name, kinds):
    """Returns the count-weighted mean of the kinds' p50s, or NaN without requests."""
    total_ms = count = 0
    for report in reports:
        phase = next(phase for phase in report["phases"] if phase["name"] == phase_name)
        for kind in kinds:
            for metric, summary in phase["operations"].get(kind, {}).items():
                if metric in ANSWER_METRICS or metric == "failure_ms":
                    latency_ms = FAILURE_LATENCY_MS if metric == "failure_ms" else summary["p50"]
                    total_ms += latency_ms * summary["count"]
                    count += summary["count"]
    return total_ms / count if count else math.nan


def judge_latency(reports_by_setting, phase, state_class):
    latencies = {
        setting: compute_latency_ms(
            reports_by_setting[setting], phase.name, KINDS_BY_CLASS[state_class]
        )
        for setting in ("policy", *FIXED_SETTINGS)
    }
    is_complete = not any(map(math.isnan, latencies.values()))
    best_fixed_ms = min(latencies[setting] for setting in FIXED_SETTINGS)
    ratio = latencies["policy"] / best_fixed_ms if is_complete else math.nan
    figures = ", ".join(f"{setting} {value:.1f} ms" for setting, value in latencies.items())
    return Verdict(
        phase.name, state_class, "latency", ratio <= MAX_LATENCY_RATIO, f"{ratio:.2f}x ({figures})"
    )


def judge_read_speed_up(reports_by_setting):
    """Judges all linearizable reads together, and also shows each strong class."""
    figures = []
    for name, kinds in LINEARIZABLE_KINDS.items():
        policy_ms, majority_ms = (
            compute_latency_ms(reports_by_setting[setting], PHASES[0].name, kinds)
            for setting in ("policy", "majority")
        )
        speed_up = majority_ms / policy_ms
        text = f"{name} {speed_up:.1f}x ({policy_ms:.1f} ms, majority {majority_ms:.1f} ms)"
        figures.append((speed_up, text))
    passed = figures[0][0] >= MIN_READ_SPEED_UP
    measured = "; ".join(text for _, text in figures)
    return Verdict(PHASES[0].name, "strong", "read speed-up", passed, measured)


def read_size_changes(report, state_class):
    """Maps each controller to its (seconds, W, R) settings, up to its first restart in the run."""
    restart_ms = {}
    for entry in report["quorum_history"]:
        if entry["class"] == "topology" and entry["reason"] == "initial quorums":
            if entry["at_ms"] > 0:
                restart_ms.setdefault(entry["controller"], entry["at_ms"])
    changes = defaultdict(list)
    for entry in report["quorum_history"]:
        # The first entries of one process are a few milliseconds apart.
        end_ms = restart_ms.get(entry["controller"], math.inf) - 1000
        if entry["class"] == state_class and entry["at_ms"] < end_ms:
            settings = changes[entry["controller"]]
            size = (entry["write_quorum"], entry["read_quorum"])
            if not settings or settings[-1][1:] != size:
                settings.append((entry["at_ms"] / 1000, *size))
    return changes


def find_fault_seconds(report):
    """Returns when the region was lost and when all controllers were back; NaN if never."""
    samples = [(row["at_ms"] / 1000, row["live_count"]) for row in report["cluster_history"]]
    full_count = max(count for _, count in samples)
    periods = []
    for seconds, count in samples:
        if not periods or periods[-1][1] != (count == full_count):
            periods.append((seconds, count == full_count))
    stable_periods = [
        (start, is_full)
        for (start, is_full), (end, _) in pairwise([*periods, (math.inf, None)])
        if end - start >= STABLE_LIVE_COUNT_SECONDS and end > REGION_LOST.start_seconds
    ]
    lost = next((start for start, is_full in stable_periods if not is_full), math.nan)
    back = next((start for start, is_full in stable_periods if is_full and start > lost), math.nan)
    return lost, back


def count_reversals(sizes):
    """A change is a raise if W grows, or if W stays and R shrinks."""
    keys = [(write, -read) for write, read in sizes]
    raises = [after > before for before, after in pairwise(keys)]
    return sum(first != second for first, second in pairwise(raises))


def judge_changes(report, phase, state_class, trigger_seconds):
    """Returns the verdicts on settling and oscillation, each at its worst controller."""
    settling_seconds = 0
    traces = []
    for settings in read_size_changes(report, state_class).values():
        earlier = [setting for setting in settings if setting[0] < phase.start_seconds]
        changes = [
            setting for setting in settings if phase.start_seconds <= setting[0] < phase.end_seconds
        ]
        sizes = [setting[1:] for setting in earlier[-1:] + changes]
        traces.append((count_reversals(sizes), len(changes), sizes))
        if changes:
            settling_seconds = max(settling_seconds, changes[-1][0] - trigger_seconds)
    if not traces:
        return [Verdict(phase.name, state_class, "settling", False, "no quorum history")]
    reversal_count, change_count, sizes = max(traces)
    is_stable = reversal_count == 0 and (phase != RECOVERY or change_count <= 1)
    trace = " -> ".join(map(str, sizes))
    return [
        Verdict(
            phase.name,
            state_class,
            "settling",
            settling_seconds <= MAX_SETTLING_SECONDS,
            f"{settling_seconds:.1f} s",
        ),
        Verdict(
            phase.name,
            state_class,
            "oscillation",
            is_stable,
            f"{change_count} changes, {reversal_count} reversals: {trace}",
        ),
    ]


def judge_leader(report, phase):
    rows = [row for row in report["cluster_history"] if row["leader"]]
    earlier = [row for row in rows if row["at_ms"] < phase.start_seconds * 1000]
    during = [row for row in rows if phase.start_seconds <= row["at_ms"] / 1000 < phase.end_seconds]
    leaders = [row["leader"] for row in earlier[-1:] + during]
    leaders = leaders[:1] + [after for before, after in pairwise(leaders) if after != before]
    measured = f"{len(leaders) - 1} changes: {' -> '.join(leaders)}"
    return Verdict(phase.name, "leader", "oscillation", 1 <= len(leaders) <= 2, measured)


def judge_write_gap(kill_reports, policy_report):
    """The first of `kill_reports` supplies W just before each fall of the live count."""
    report = kill_reports[0]
    settings = sorted(sum(read_size_changes(report, "reservation").values(), []))
    full_count = max(row["live_count"] for row in report["cluster_history"])
    write_quorums = []
    for before, after in pairwise(report["cluster_history"]):
        if after["at_ms"] > 0 and after["live_count"] < before["live_count"] == full_count:
            # The sample may follow the kill by the detection time, and W may have fallen by then.
            earlier = [write for time, write, _ in settings if time < after["at_ms"] / 1000 - 1]
            write_quorums += earlier[-1:]
    largest = max(
        write
        for history in read_size_changes(policy_report, "reservation").values()
        for seconds, write, _ in history
        if seconds >= 0 or seconds == history[-1][0]
    )
    gap_ms = max(report["longest_write_gap_ms"] for report in kill_reports)
    passed = gap_ms < MAX_WRITE_GAP_MS and max(write_quorums, default=0) >= largest
    measured = f"{gap_ms:.0f} ms, with W = {write_quorums}; the policy's largest W is {largest}"
    return Verdict("kill", "reservation", "write gap", passed, measured)


def judge_reports(reports_by_setting):
    """Returns all verdicts. The first policy report supplies the histories of all controllers."""
    report = reports_by_setting["policy"][0]
    lost_seconds, back_seconds = find_fault_seconds(report)
    triggers = {REGION_LOST: lost_seconds, RECOVERY: back_seconds}
    verdicts = [judge_read_speed_up(reports_by_setting)]
    for phase in PHASES:
        trigger_seconds = max(phase.start_seconds, triggers.get(phase, 0))
        if phase in triggers:
            latest = phase.end_seconds - MEASURED_SECONDS
            passed = phase.start_seconds - 1 <= triggers[phase] <= latest
            measured = f"observed at {triggers[phase]:.1f} s"
            verdicts.append(Verdict(phase.name, "controllers", "fault timing", passed, measured))
        for state_class in KINDS_BY_CLASS:
            verdicts.append(judge_latency(reports_by_setting, phase, state_class))
            verdicts += judge_changes(report, phase, state_class, trigger_seconds)
        verdicts.append(judge_leader(report, phase))
    if reports_by_setting["kill"]:
        return [*verdicts, judge_write_gap(reports_by_setting["kill"], report)]
    return [*verdicts, Verdict("kill", "reservation", "write gap", False, "no report")]
