"""Samples what the threads of a host's processes do, often enough to resolve a failure of one second."""

import collections
import contextlib
import pathlib
import re
import time

from .sampling import TICKS_PER_SECOND

PERIOD_SECONDS = 0.2


def read_thread_groups(pid: int) -> dict[str, list[float]]:
    """Returns the seconds that each group of threads has run, run in the kernel, and waited for a core."""
    groups: dict[str, list[float]] = collections.defaultdict(lambda: [0.0, 0.0, 0.0])
    with contextlib.suppress(OSError):
        for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
                run_nanos, wait_nanos = map(int, (task / "schedstat").read_text().split()[:2])
                totals = groups[re.sub(r"[-#\d]+$", "", name)]
                totals[0] += run_nanos / 1e9
                totals[1] += int(rest.split()[12]) / TICKS_PER_SECOND
                totals[2] += wait_nanos / 1e9
    return {name: [round(seconds, 4) for seconds in totals] for name, totals in groups.items()}


def read_sample(pids: dict[str, int]) -> dict:
    user, nice, system, _, io_wait, irq, softirq, steal = map(int, pathlib.Path("/proc/stat").read_text().split()[1:9])
    return {"time": time.time(),
            "host": [ticks / TICKS_PER_SECOND for ticks in (user + nice + system + irq + softirq, io_wait, steal)],
            "processes": {process_id: read_thread_groups(pid) for process_id, pid in pids.items()}}


def compute_rates(samples: list[dict], process_id: str, start_time: float, end_time: float) -> dict[str, list[float]]:
    """Returns the cores of each thread group between two Unix times; under "host": busy, waiting for the disk, and stolen."""
    first = min(samples[:-1], key=lambda sample: abs(sample["time"] - start_time))
    last = min((sample for sample in samples if sample["time"] > first["time"]), key=lambda sample: abs(sample["time"] - end_time))
    before, after = ({"host": sample["host"], **sample["processes"].get(process_id, {})} for sample in (first, last))
    return {name: [max(0.0, new - old) / (last["time"] - first["time"]) for old, new in zip(before.get(name, [0, 0, 0]), totals)]
            for name, totals in after.items()}
