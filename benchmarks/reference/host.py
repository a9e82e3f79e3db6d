"""The step that runs on every host: start-up, the phases with their faults, and the upload of the results."""

import concurrent.futures
import contextlib
import json
import os
import pathlib
import shutil
import socket
import subprocess
import threading
import time
from collections.abc import Callable

from . import sampling, timeline
from .coordination import TIMEOUT_SECONDS, CoordinatorClient, CoordinatorServer
from .plan import LAUNCHER, SWITCH_FAULTS, WRITE_SHARE, BenchmarkError, Host, Phase, Plan, read_json, read_plan, run_netquorum, write_json
from .processes import ControllerClient, ProcessGroup

# Every host reads the leader this long before a fault, so that the successor does not inject it too.
LEADER_LOOKUP_SECONDS = 1
PROGRESS_PERIOD_SECONDS = 15
FIREWALL_TABLE = "inet netquorum_benchmark"


def create_bench_arguments(plan: Plan, generator_id: str) -> list[str]:
    """Returns the workload options of one load generator. Each region offers the same load."""
    generators = plan.load_generators
    region = generators[generator_id].region
    regions = [host.region for host in generators.values()]
    share = 1 / len(set(regions)) / regions.count(region)
    arguments = [f"--shard={generator_id[1:]}/{len(generators)}", f"--regions={region}", f"--id-prefix={generator_id}-",
                 f"--seed={plan.seed}", f"--preload={round(plan.reservation_count * share)}",
                 "--warm-up=0", "--max-in-flight=50000", f"--rule-limit={plan.rule_changes_per_second}", *plan.bench_options]
    for start_seconds, phase in plan.get_schedule():
        arguments.append(f"--phase=name={phase.name},duration={phase.seconds},flaps={phase.flaps_per_second},"
                         f"rate={phase.writes_per_second / WRITE_SHARE * share:.3f}")
        if phase.fault in SWITCH_FAULTS:
            arguments.append(f"--fail={(start_seconds + phase.fault_at_seconds) * 1000:.0f}-"
                             f"{(start_seconds + phase.fault_until_seconds) * 1000:.0f}=busiest-switch")
    return arguments


def run_tool(*arguments: object, input_text: str = "") -> None:
    result = subprocess.run(list(map(str, arguments)), input=input_text, capture_output=True, text=True, timeout=60)
    if result.returncode != 0:
        raise BenchmarkError(f"{arguments[0]} exited with {result.returncode}: {result.stderr or result.stdout}")


class HostRun:
    """One host's part of a run. `record` becomes its host.json."""

    def __init__(self, directory: pathlib.Path, plan: Plan, host: Host, work_directory: pathlib.Path) -> None:
        self.directory = directory
        self.plan = plan
        self.host = host
        self.work_directory = work_directory
        self.output_directory = work_directory / "results" / host.address
        self.output_directory.mkdir(parents=True)
        self.group = ProcessGroup(self.output_directory)
        self.coordinator = CoordinatorClient(plan, host.address)
        self.controller_id = next(iter(self.select_local_ids(plan.controllers)), None)
        self.generator_ids = self.select_local_ids(plan.load_generators)
        self.client = ControllerClient(directory, self.controller_id or "c1")
        self.stop_event = threading.Event()
        self.start_time = self.progress_time = time.monotonic()
        self.origin = 0.0
        self.record: dict = {"clock_offsets_ms": [], "events": [], "phases": {}, "errors": []}

    def select_local_ids(self, hosts_by_id: dict[str, Host]) -> list[str]:
        return [process_id for process_id, host in hosts_by_id.items() if host == self.host]

    def log_progress(self, message: str) -> None:
        self.progress_time = time.monotonic()
        print(f"{self.progress_time - self.start_time:5.0f} s  {message}", flush=True)

    def wait_until(self, description: str, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            self.group.require_no_crash()
            self.coordinator.require_no_failure()
            if time.monotonic() > deadline:
                raise BenchmarkError(f"timeout of {TIMEOUT_SECONDS} s while waiting until {description}")
            time.sleep(0.25)

    def sleep_until(self, plan_seconds: float) -> None:
        if self.stop_event.wait(max(0.0, self.origin + plan_seconds - time.time())):
            raise BenchmarkError("the run was interrupted")

    def record_clock_offset(self) -> None:
        self.record["clock_offsets_ms"].append(round(self.coordinator.measure_clock_offset() * 1000, 1))

    def record_event(self, phase: Phase, name: str) -> None:
        self.record["events"].append(
            {"phase": phase.name, "event": name, "target": self.controller_id, "epoch_ms": round(time.time() * 1000)})
        self.log_progress(f"{name} {self.controller_id}")

    def start_controller(self) -> None:
        self.group.start_process(
            self.controller_id, ["controller", "--config", self.work_directory / self.controller_id / "config.json"],
            "-Xlog:gc:file=gc-%p.log:timemillis -Dorg.slf4j.simpleLogger.log.org.netquorum.runtime.PathStage=debug")

    def start_cluster(self) -> None:
        if self.controller_id:
            if any(phase.fault == "partition" for phase in self.plan.phases):
                run_tool("nft", "--check", f"add table {FIREWALL_TABLE}")
            shutil.copytree(self.directory / self.controller_id, self.work_directory / self.controller_id)
            self.start_controller()
            self.wait_until("the controller is ready", lambda: self.client.fetch_status().get("ready"))
        self.coordinator.await_barrier("ready")
        if self.host == self.plan.coordinator:
            run_netquorum("topology", "load", self.directory / "network.json", "--directory", self.directory, "--timeout", 120)
        self.coordinator.await_barrier("loaded")
        self.log_progress("the topology is loaded")
        for emulator_id in self.select_local_ids(self.plan.emulators):
            self.group.start_process(
                emulator_id, ["emulator", "--directory", self.directory, "--id", emulator_id, "--insecure-control"],
                self.get_tool_heap_option())
        if self.host == self.plan.coordinator:
            clients = [ControllerClient(self.directory, controller_id) for controller_id in self.plan.controllers]
            with concurrent.futures.ThreadPoolExecutor(16) as pool:
                self.wait_until("all switches are reconciled",
                                lambda: self.are_all_reconciled(list(pool.map(ControllerClient.fetch_status, clients))))
        self.coordinator.await_barrier("reconciled")
        self.log_progress("all switches are reconciled")

    def are_all_reconciled(self, statuses: list[dict]) -> bool:
        count = sum(status.get("reconciled_switch_count", 0) for status in statuses)
        if time.monotonic() - self.progress_time > PROGRESS_PERIOD_SECONDS:
            self.log_progress(f"{count} switches are reconciled at the {sum(map(bool, statuses))} controllers that answer")
        return count >= self.plan.switch_count

    def get_tool_heap_option(self) -> str:
        return f"-XX:MaxRAMPercentage={60 / (self.host.emulators + self.host.load_generators):.1f}"

    def start_generators(self) -> None:
        for generator_id in self.generator_ids:
            self.group.start_process(generator_id, [
                "bench", "--directory", self.directory, f"--report={generator_id}.json", f"--history={generator_id}.history",
                *create_bench_arguments(self.plan, generator_id)], f"{self.get_tool_heap_option()} -XX:+UseZGC")

    def synchronize_generators(self, barrier: str) -> float:
        """Extends a barrier of `bench --shard` over all hosts, and returns its time."""
        for generator_id in self.generator_ids:
            log_file = self.group.get_log_file(generator_id)
            self.wait_until(f"{generator_id} has {barrier}", lambda: f"barrier {barrier}\n" in log_file.read_text())
        barrier_time = self.coordinator.await_barrier(barrier)
        for generator_id in self.generator_ids:
            self.group.processes[generator_id].stdin.write(f"{barrier_time * 1000:.0f}\n".encode())
        self.log_progress(f"all load generators have {barrier}")
        return barrier_time

    def block_peers(self, controller_ids: set[str]) -> None:
        """Drops this controller's peer traffic with `controller_ids`. Clients and switches still reach it."""
        members = read_json(self.directory / self.controller_id / "config.json")["members"]
        addresses = ", ".join(socket.gethostbyname(member["host"]) for member in members if member["id"] in controller_ids)
        port = members[0]["peer_port"]
        commands = [f"add table {FIREWALL_TABLE}"]
        for hook, field in [("input", "saddr"), ("output", "daddr")]:
            commands.append(f"add chain {FIREWALL_TABLE} {hook} {{ type filter hook {hook} priority 0; }}")
            commands += [f"add rule {FIREWALL_TABLE} {hook} ip {field} {{ {addresses} }} tcp {direction} {port} drop"
                         for direction in ("sport", "dport")]
        run_tool("nft", "--file", "-", input_text="\n".join(commands) + "\n")

    def try_drain(self) -> bool:
        """Returns False while the majority depends on a controller that still recovers from an earlier fault."""
        try:
            run_netquorum("drain", self.controller_id, "--directory", self.directory)
        except BenchmarkError as error:
            if "which is no majority" in str(error):
                return False
            raise
        return True

    def restart_controller(self, phase: Phase, event: str, restart_seconds: float) -> None:
        """Kills the controller now, starts it at `restart_seconds`, and waits until it is ready."""
        self.record_event(phase, event)
        self.group.kill_process(self.controller_id)
        if event == "wipe_follower":
            for path in (self.work_directory / self.controller_id / "data").iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        self.sleep_until(restart_seconds)
        self.record_event(phase, "restart")
        self.start_controller()
        self.wait_until("the restarted controller is ready", lambda: self.client.fetch_status().get("ready"))
        self.record_event(phase, "ready")

    def run_commands(self, start_seconds: int, phase: Phase) -> None:
        """Runs and times the commands of `phase` in sequence. Their standard output is discarded."""
        self.sleep_until(start_seconds)
        for arguments in phase.commands:
            start_time = time.time()
            result = subprocess.run([LAUNCHER, *arguments, "--directory", self.directory], cwd=self.work_directory, text=True,
                                    stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, timeout=TIMEOUT_SECONDS)
            self.record["events"].append({"phase": phase.name, "event": "command", "epoch_ms": round(start_time * 1000),
                                          "target": f"{' '.join(arguments)}: {time.time() - start_time:.2f} s"})
            if result.returncode != 0:
                self.record["errors"].append(f"netquorum {' '.join(arguments)} exited with {result.returncode}: {result.stderr.strip()}")

    def inject_fault(self, start_seconds: int, phase: Phase) -> None:
        """Injects the fault of `phase` if it concerns this host's controller."""
        self.sleep_until(start_seconds + phase.fault_at_seconds - LEADER_LOOKUP_SECONDS)
        leader_id = self.client.fetch_status().get("leader")
        while not leader_id and time.time() < self.origin + start_seconds + phase.fault_at_seconds:
            time.sleep(0.05)
            leader_id = self.client.fetch_status().get("leader")
        self.sleep_until(start_seconds + phase.fault_at_seconds)
        end_seconds = start_seconds + phase.fault_until_seconds
        first_minority_id = phase.first_minority_id or leader_id
        minority_ids = self.plan.select_minority(first_minority_id) if first_minority_id else []
        if phase.fault == "kill_leader" and leader_id == self.controller_id:
            self.restart_controller(phase, "kill_leader", end_seconds)
        elif phase.fault == "fail_switch_and_region" and leader_id and self.controller_id in self.plan.select_region(leader_id):
            self.restart_controller(phase, "kill", end_seconds)
        elif phase.fault == "wipe_follower" and leader_id and self.controller_id == self.plan.select_follower(leader_id):
            self.restart_controller(phase, "wipe_follower", end_seconds)
        elif phase.fault == "transfer_leadership" and leader_id == self.controller_id:
            self.record_event(phase, "transfer_leadership")
            self.wait_until("the drain is accepted", self.try_drain)
            self.record_event(phase, "drained")
            self.sleep_until(end_seconds)
            run_netquorum("drain", self.controller_id, "--cancel", "--directory", self.directory)
            self.record_event(phase, "drain_cancelled")
        elif phase.fault == "partition" and self.controller_id in minority_ids:
            self.block_peers(set(self.plan.controllers) - set(minority_ids))
            try:
                self.record_event(phase, "partition")
                self.sleep_until(end_seconds)
                self.record_event(phase, "heal")
            finally:
                run_tool("nft", f"delete table {FIREWALL_TABLE}")

    def record_profile(self, start_seconds: int, phase: Phase) -> None:
        """Starts a flight recording in the leader and in the controller that is half the list away from it."""
        self.sleep_until(start_seconds)
        leader_id = self.client.fetch_status().get("leader")
        if leader_id and self.controller_id in (leader_id, self.plan.select_follower(leader_id)):
            pid = self.group.get_pids()[self.controller_id]
            run_tool(pathlib.Path(os.readlink(f"/proc/{pid}/exe")).with_name("jcmd"), pid, "JFR.start", "settings=profile",
                     f"duration={max(1, phase.seconds - 3)}s", f"filename={phase.name}-{self.controller_id}.jfr")

    def fetch_metric_counters(self) -> dict[str, float]:
        return sampling.parse_metric_counters(self.client.fetch_text("/metrics")) if self.controller_id else {}

    def sample_phases(self) -> None:
        self.sleep_until(0)
        counters = sampling.read_counters(self.group.get_pids())
        metrics = self.fetch_metric_counters()
        for start_seconds, phase in self.plan.get_schedule():
            resident_bytes = dict.fromkeys(self.group.get_pids(), 0)
            for second in range(1, phase.seconds + 1):
                self.sleep_until(start_seconds + second)
                for process_id, pid in self.group.get_pids().items():
                    resident_bytes[process_id] = max(resident_bytes[process_id], sampling.read_resident_bytes(pid))
            previous_counters, counters = counters, sampling.read_counters(self.group.get_pids())
            previous_metrics, metrics = metrics, self.fetch_metric_counters()
            usage = self.record["phases"][phase.name] = sampling.compute_usage(previous_counters, counters)
            for process_id, process_usage in usage["processes"].items():
                process_usage["peak_resident_mib"] = resident_bytes[process_id] >> 20
            if self.controller_id:
                usage["processes"][self.controller_id] |= {
                    "leader": self.client.fetch_status().get("leader", ""),
                    "counters": {name: round(value - previous_metrics.get(name, 0)) for name, value in metrics.items()
                                 if previous_metrics and value > previous_metrics.get(name, 0)}}

    def sample_threads(self) -> None:
        samples = []
        for index in range(round(sum(phase.seconds for phase in self.plan.phases) / timeline.PERIOD_SECONDS) + 1):
            self.sleep_until(index * timeline.PERIOD_SECONDS)
            samples.append(timeline.read_sample(self.group.get_pids()))
        (self.output_directory / "timeline.json").write_text(json.dumps(samples))

    def run_phases(self) -> None:
        schedule = self.plan.get_schedule() if self.controller_id else []
        tasks = [(self.inject_fault, *entry) for entry in schedule if entry[1].fault]
        tasks += [(self.record_profile, *entry) for entry in schedule if entry[1].profile]
        if self.host == self.plan.coordinator:
            tasks += [(self.run_commands, *entry) for entry in self.plan.get_schedule() if entry[1].commands]
        tasks.append((self.sample_threads,))
        with concurrent.futures.ThreadPoolExecutor(len(tasks) + 1) as pool:
            futures = [pool.submit(*task) for task in tasks]
            try:
                self.sample_phases()
            except BaseException:
                self.stop_event.set()
                raise
        # The measurements of the other phases are still valid, so the run continues.
        self.record["errors"] += [str(future.exception()) for future in futures if future.exception()]

    def upload_results(self) -> None:
        write_json(self.output_directory / "host.json", self.record)
        if self.host == self.plan.coordinator:
            self.coordinator.await_barrier("uploaded")
            self.log_progress(f"the results of all hosts are in {self.output_directory.parent}")
        else:
            for path in self.output_directory.iterdir():
                self.coordinator.upload_file(path)
            self.coordinator.report_arrival("uploaded")

    def execute_plan(self, set_clock: bool) -> None:
        self.coordinator.await_server()
        try:
            if set_clock and self.host != self.plan.coordinator:
                offset_seconds = self.coordinator.measure_clock_offset()
                time.clock_settime(time.CLOCK_REALTIME, time.time() + offset_seconds)
            self.record_clock_offset()
            self.coordinator.await_barrier("connected")
            self.start_cluster()
            self.start_generators()
            self.origin = self.synchronize_generators("preloaded")
            self.run_phases()
            self.synchronize_generators("finished")
            self.record_clock_offset()
            for generator_id in self.generator_ids:
                self.wait_until(f"{generator_id} exits", lambda: self.group.processes[generator_id].poll() is not None)
            self.coordinator.await_barrier("audited")
            self.group.require_no_crash()
        except (BenchmarkError, OSError, subprocess.TimeoutExpired) as error:
            self.record["errors"].append(str(error))
            with contextlib.suppress(OSError):
                self.coordinator.report_failure(str(error))
        finally:
            self.group.close()
        try:
            self.upload_results()
        except (BenchmarkError, OSError) as error:
            self.record["errors"].append(f"cannot collect the results: {error}")
        if self.record["errors"]:
            raise BenchmarkError("; ".join(self.record["errors"]))


def run_host(directory: pathlib.Path, address: str, work_directory: pathlib.Path, set_clock: bool) -> None:
    plan = read_plan(directory)
    host = next((host for host in plan.hosts if host.address == address), None)
    if host is None:
        raise BenchmarkError(f"--host {address} is not an address in {directory / 'plan.json'}")
    work_directory.mkdir(parents=True)
    run = HostRun(directory, plan, host, work_directory)
    with contextlib.ExitStack() as stack:
        if host == plan.coordinator:
            shutil.copy(directory / "plan.json", work_directory / "results")
            server = stack.enter_context(CoordinatorServer(plan, work_directory / "results"))
            threading.Thread(target=server.serve_forever, daemon=True).start()
            stack.callback(server.shutdown)
            stack.callback(server.record_failure, "the coordinator has stopped")
        run.execute_plan(set_clock)
