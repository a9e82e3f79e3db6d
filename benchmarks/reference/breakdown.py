"""Shows where the time of the writes and restorations of a run went, from the controllers' stage logs and the thread samples."""

import collections
import dataclasses
import datetime
import itertools
import pathlib
import re
import statistics

from .plan import SWITCH_FAULTS, read_json
from .report import Results, format_table
from .timeline import compute_rates

WRITE_STAGES = ("RECEIVED", "PROPOSED", "APPLIED", "HOPS_CONFIRMED", "WRITTEN", "REVALIDATED", "REPLIED")
RESTORATION_STAGES = ("DETECTED", "PROPOSED", "APPLIED", "HOPS_CONFIRMED", "WRITTEN", "REVALIDATED")
STAGE_LINE = re.compile(r"^(\S+) DEBUG PathStage - (\w+) slot=(\d+) age_us=(\d+)$", re.MULTILINE)
MIN_LISTED_CORES = 0.03
# An event that is later than this after its phase belongs to another change of the slot.
MAX_OVERRUN_SECONDS = 5


@dataclasses.dataclass(frozen=True, order=True)
class Event:
    time: float
    stage: str
    controller_id: str


def parse_events(log_text: str, controller_id: str) -> list[tuple[int, Event]]:
    """Returns each event with its slot."""
    return [(int(slot), Event(datetime.datetime.fromisoformat(time_text).timestamp() - int(age_micros) / 1e6, stage, controller_id))
            for time_text, stage, slot, age_micros in STAGE_LINE.findall(log_text)]


def group_traces(events: list[Event]) -> list[dict[str, Event]]:
    """Splits the events of one slot into operations, each with the first event of each stage."""
    traces: list[dict[str, Event]] = []
    for event in sorted(events):
        is_repeated_detection = traces and "DETECTED" in traces[-1] and "WRITTEN" not in traces[-1]
        if event.stage == "RECEIVED" or (event.stage == "DETECTED" and not is_repeated_detection):
            traces.append({})
        if traces:
            traces[-1].setdefault(event.stage, event)
    return traces


def get_percentile(values: list[float], fraction: float) -> float:
    return sorted(values)[min(len(values) - 1, int(fraction * len(values)))]


def format_percentiles(seconds: list[float], *fractions: float) -> str:
    return " / ".join(f"{get_percentile(seconds, fraction) * 1000:.0f}" for fraction in fractions)


def format_writes(traces: list[dict[str, Event]]) -> str:
    traces = sorted(traces, key=lambda trace: trace["REPLIED"].time - trace["RECEIVED"].time)
    slowest = traces[int(0.99 * len(traces)):]
    rows = [[f"ms of {len(traces)} writes until", "p50 / p99", "mean of the slowest 1%"]]
    for first, second in [*itertools.pairwise(WRITE_STAGES), ("RECEIVED", "REPLIED")]:
        rows.append(["all" if (first, second) == ("RECEIVED", "REPLIED") else second,
                     format_percentiles([trace[second].time - trace[first].time for trace in traces], 0.5, 0.99),
                     round(1000 * statistics.mean(trace[second].time - trace[first].time for trace in slowest))])
    owners = collections.Counter(trace["WRITTEN"].controller_id for trace in slowest)
    return format_table(rows) + f"Ingress owners of the slowest 1%: {dict(owners.most_common(4))}\n"


def compute_finish_times(traces: list[dict[str, Event]], stage: str) -> dict[str, float]:
    """Returns when each controller took its last path through `stage`."""
    return {event.controller_id: event.time for event in sorted(trace[stage] for trace in traces)}


def format_restorations(traces: list[dict[str, Event]], failure_time: float) -> str:
    rows = [[f"ms from the failure, {len(traces)} paths", "paths 50% / 90% / 99%", "controllers 50% / 90% / last", "last controller (its paths)"]]
    for stage in RESTORATION_STAGES:
        finish_times = compute_finish_times(traces, stage)
        last_id = max(finish_times, key=finish_times.__getitem__)
        rows.append([stage, format_percentiles([trace[stage].time - failure_time for trace in traces], 0.5, 0.9, 0.99),
                     format_percentiles([time - failure_time for time in finish_times.values()], 0.5, 0.9, 1),
                     f"{last_id} ({sum(trace[stage].controller_id == last_id for trace in traces)})"])
    return format_table(rows)


class Breakdown:
    def __init__(self, directory: pathlib.Path) -> None:
        self.results = Results(directory)
        self.plan = self.results.plan
        self.samples = {host: read_json(directory / host.address / "timeline.json") for host in self.plan.hosts}
        events_by_slot = collections.defaultdict(list)
        for controller_id, host in self.plan.controllers.items():
            for slot, event in parse_events((directory / host.address / f"{controller_id}.log").read_text(), controller_id):
                events_by_slot[slot].append(event)
        self.traces = [trace for events in events_by_slot.values() for trace in group_traces(events)]

    def select_traces(self, stages: tuple[str, ...], start_time: float, end_time: float) -> list[dict[str, Event]]:
        """Returns the operations that started in the period, and passed all `stages` in time."""
        return [trace for trace in self.traces
                if all(stage in trace and trace[stage].time < end_time + MAX_OVERRUN_SECONDS for stage in stages)
                and start_time <= trace[stages[0]].time < end_time]

    def format_threads(self, start_time: float, end_time: float) -> str:
        rows = [["cores", "mean: running", "in the kernel", "waiting for a core", "most running", "most waiting"]]
        host_lines = ""
        for kind in ("controllers", "emulators", "load_generators"):
            rates = {process_id: compute_rates(self.samples[host], process_id, start_time, end_time)
                     for process_id, host in getattr(self.plan, kind).items()}
            for name in sorted({name for groups in rates.values() for name in groups}):
                values = {process_id: groups.get(name, [0, 0, 0]) for process_id, groups in rates.items()}
                means = [f"{statistics.mean(column):.2f}" for column in zip(*values.values())]
                maxima = [max((value[index], process_id) for process_id, value in values.items()) for index in (0, 2)]
                cells = [f"{cores:.2f} {process_id}" for cores, process_id in maxima]
                if name == "host":
                    host_lines += (f"Hosts of the {kind}: busy {means[0]} (most {cells[0]}), "
                                   f"waiting for the disk {means[1]}, stolen {means[2]} (most {cells[1]})\n")
                elif maxima[0][0] >= MIN_LISTED_CORES:
                    rows.append([f"{kind}: {name}", *means, *cells])
        return format_table(rows) + host_lines

    def format_phases(self) -> str:
        sections = []
        origin = self.results.origin_millis / 1000
        for start_seconds, phase in self.plan.get_schedule():
            start_time, end_time = origin + start_seconds, origin + start_seconds + phase.seconds
            sections.append(f"== {phase.name}\n")
            if writes := self.select_traces(WRITE_STAGES, start_time, end_time):
                sections.append(format_writes(writes))
            failure_time = start_time + phase.fault_at_seconds
            if phase.fault in SWITCH_FAULTS and (paths := self.select_traces(RESTORATION_STAGES, failure_time, end_time)):
                start_time, end_time = failure_time, get_percentile(list(compute_finish_times(paths, "WRITTEN").values()), 0.9)
                sections.append(format_restorations(paths, failure_time) + "Until 90% of the controllers have written their rules:\n")
            sections.append(self.format_threads(start_time, end_time))
        return "\n".join(sections)
