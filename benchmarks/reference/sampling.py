"""Reads the resource counters of a host and its processes from /proc."""

import contextlib
import os
import pathlib
import re
import time

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_resident_bytes(pid: int) -> int:
    """Returns 0 for a process that has exited."""
    try:
        return int(pathlib.Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    except OSError:
        return 0


def read_cpu_seconds(stat_file: pathlib.Path) -> tuple[str, float]:
    """Returns the name and the CPU time of a process or thread."""
    name, _, rest = stat_file.read_text().partition("(")[2].rpartition(")")
    return name, sum(map(int, rest.split()[11:13])) / TICKS_PER_SECOND


def read_process_counters(pid: int) -> dict:
    counters = {"pid": pid, "cpu_seconds": 0.0, "threads": {}}
    with contextlib.suppress(OSError):
        counters["cpu_seconds"] = read_cpu_seconds(pathlib.Path(f"/proc/{pid}/stat"))[1]
        for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                counters["threads"][task.name] = read_cpu_seconds(task / "stat")
    return counters


def read_counters(pids: dict[str, int]) -> dict:
    user, nice, system, _, _, irq, softirq, steal = map(int, pathlib.Path("/proc/stat").read_text().split()[1:9])
    tcp_rows = [line.split() for line in pathlib.Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
    tcp = dict(zip(*tcp_rows))
    return {
        "time": time.monotonic(),
        "host": {"busy_cores": (user + nice + system + irq + softirq) / TICKS_PER_SECOND,
                 "stolen_cores": steal / TICKS_PER_SECOND,
                 "sent_segments_per_second": int(tcp["OutSegs"]),
                 "retransmitted_segments_per_second": int(tcp["RetransSegs"])},
        "processes": {process_id: read_process_counters(pid) for process_id, pid in pids.items()},
    }


def compute_process_usage(before: dict, after: dict, seconds: float) -> dict:
    """Of a process that was restarted, only the time since the restart is counted."""
    if before["pid"] != after["pid"]:
        before = {"cpu_seconds": 0, "threads": {}}
    threads = [(name, round((cpu_seconds - before["threads"].get(thread_id, ("", 0))[1]) / seconds, 2))
               for thread_id, (name, cpu_seconds) in after["threads"].items()]
    return {"cores": round(max(0, after["cpu_seconds"] - before["cpu_seconds"]) / seconds, 2),
            "thread_cores": sorted((thread for thread in threads if thread[1] > 0), key=lambda thread: -thread[1])}


def compute_usage(before: dict, after: dict) -> dict:
    """Returns the rates between two results of read_counters."""
    seconds = after["time"] - before["time"]
    return {"host": {"core_count": os.cpu_count()} | {
                key: round((value - before["host"][key]) / seconds, 2) for key, value in after["host"].items()},
            "processes": {process_id: compute_process_usage(before["processes"][process_id], counters, seconds)
                          for process_id, counters in after["processes"].items()}}


def parse_gc_pauses(log_text: str) -> list[tuple[float, float]]:
    """Returns the Unix time and the milliseconds of each pause in the output of -Xlog:gc::timemillis."""
    return [(int(epoch_millis) / 1000, float(pause_millis))
            for epoch_millis, pause_millis in re.findall(r"^\[(\d+)ms\].* Pause .* ([\d.]+)ms$", log_text, re.MULTILINE)]


def parse_metric_counters(metrics_text: str) -> dict[str, float]:
    """Returns the controller's own counters from a reply of /metrics."""
    return {name: float(value)
            for name, value in re.findall(r"^netquorum_(\w+_total(?:\{.*\})?) (\S+)$", metrics_text, re.MULTILINE)}
