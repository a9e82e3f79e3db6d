"""For loads of many reservations: three `netquorum controller` processes and one emulator, in new pid and network namespaces.

`LOG_DIRECTORY` in the environment keeps the logs of a run.
"""

import collections
import http.client
import json
import os
import pathlib
import queue
import re
import shutil
import statistics
import subprocess
import threading
import time

from harness.grpc_client import compile_schema, grpc
from harness.launcher import LAUNCHER
from harness.reproducer import run_reproducer
from harness.waiting import require_result

MESSAGES = {name.removeprefix("netquorum.v1."): value for name, value in compile_schema().items()}
REASONS = MESSAGES["Call"].DESCRIPTOR.file.pool.FindEnumTypeByName("netquorum.v1.Reason").values_by_number
TRANSIENT_REASONS = {"OVERLOADED", "NO_QUORUM", "STALE_VIEW", "OUTCOME_UNKNOWN"}
EMULATOR_ADDRESS = "127.0.0.1:7600"
START_TIME = time.monotonic()


def log_message(text):
    print(f"[{time.monotonic() - START_TIME:6.1f}] {text}", flush=True)


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class Topology:
    """An inventory whose link ports start at 100."""

    def __init__(self):
        self.nodes = {}
        self.links = []
        self._next_ports = collections.defaultdict(lambda: 100)

    def add_link(self, source, target, capacity_mbps=4_000_000, delay_us=100, **attributes):
        """Adds missing switches, and returns (source, source_port)."""
        for name in (source, target):
            self.nodes.setdefault(name, {"id": name, "dpid": len(self.nodes) + 1, "region": "r"})
        self.links.append(
            {
                "source": source,
                "target": target,
                "source_port": self._next_ports[source],
                "target_port": self._next_ports[target],
                "capacity_mbps": capacity_mbps,
                "delay_us": delay_us,
                **attributes,
            }
        )
        self._next_ports[source] += 1
        self._next_ports[target] += 1
        return source, self.links[-1]["source_port"]

    def add_edge_switches(self, hub, switch_count):
        """Returns the ids of `switch_count` new switches, each with one link to `hub`."""
        ids = [f"{hub}-edge{index}" for index in range(switch_count)]
        for name in ids:
            self.add_link(name, hub)
        return ids

    def encode_inventory(self):
        return {"nodes": list(self.nodes.values()), "links": self.links}


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.ids = ["c1", "c2", "c3"]
        self.processes = {}
        self.heap = None

    def start_processes(self, inventory, heap, emulator_heap="2g"):
        """Starts the controllers with -Xmx`heap` and the emulator, and loads `inventory`."""
        self.heap = heap
        description = self.directory / "controllers.json"
        description.write_text(json.dumps({"controllers": [{"host": "127.0.0.1", "region": "r"}] * len(self.ids)}))
        self.run_command("init", description, "--insecure")
        root = self.directory / "cluster"
        (root / "network.json").write_text(json.dumps(inventory))
        (root / "cluster.json").write_text(
            json.dumps(
                {
                    "controllers": [
                        {
                            "id": name,
                            "region": "r",
                            "api_url": f"http://127.0.0.1:{7500 + index}",
                            "openflow_address": f"127.0.0.1:{6653 + index}",
                        }
                        for index, name in enumerate(self.ids)
                    ],
                    "emulators": [{"id": "e1", "control_address": EMULATOR_ADDRESS}],
                    "topology_file": "network.json",
                }
            )
        )
        for name in self.ids:
            self.start_controller(name)
        self._start_process("e1", f"-Xmx{emulator_heap}", "emulator", "--directory", root, "--id", "e1")
        require_result(lambda: all(self.get_status(name).get("ready") for name in self.ids), 90, "ready controllers")
        status, reply = self.send_request("c1", "PUT", "/v1/inventory", inventory, 60)
        if status != 200:
            raise RuntimeError(f"PUT /v1/inventory returned {status} {reply}")
        require_result(self.is_reconciled, 120, "reconciled switches and verified links")

    def is_reconciled(self):
        statuses = [self.get_status(name) for name in self.ids]
        return (
            all(
                each.get("ready") and each["fresh_link_count"] == each["link_count"] and not each["pending_link_count"]
                for each in statuses
            )
            and sum(each["reconciled_switch_count"] for each in statuses) == statuses[0]["switch_count"]
        )

    def run_command(self, *arguments, check=True):
        result = subprocess.run(
            [LAUNCHER, *map(str, arguments), "--directory", self.directory / "cluster"],
            capture_output=True,
            text=True,
            timeout=600,
            check=False,
        )
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_controller(self, name):
        self._start_process(
            name, f"-Xmx{self.heap}", "controller", "--config", self.directory / "cluster" / name / "config.json"
        )

    def _start_process(self, name, java_options, *arguments):
        with open(self.directory / f"{name}.log", "ab") as output:
            self.processes[name] = subprocess.Popen(
                [LAUNCHER, *map(str, arguments)],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env={
                    **os.environ,
                    "NETQUORUM_JAVA_OPTIONS": java_options,
                    "NETQUORUM_RUNTIME_DIRECTORY": str(self.directory / "runtime"),
                },
            )

    def stop_processes(self):
        for process in self.processes.values():
            process.kill()
            process.wait()

    def get_port(self, name):
        return 7500 + self.ids.index(name)

    def send_request(self, name, method, path, body=None, timeout_seconds=8):
        """Returns the HTTP status and the body, or 0 and a body with the reason NO_REPLY."""
        connection = http.client.HTTPConnection("127.0.0.1", self.get_port(name), timeout=timeout_seconds)
        try:
            connection.request(method, path, body and json.dumps(body, separators=(",", ":")))
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else {"text": text}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"reason": "NO_REPLY", "message": repr(error)}
        finally:
            connection.close()

    def get_status(self, name):
        return self.send_request(name, "GET", "/v1/status", timeout_seconds=3)[1]

    def find_leader(self):
        return require_result(
            lambda: next(filter(None, (self.get_status(name).get("leader") for name in self.ids)), None), 30, "a leader"
        )

    def find_follower(self):
        leader = self.find_leader()
        return next(name for name in self.ids if name != leader)

    def describe_status(self, name):
        status = self.get_status(name)
        keys = (
            "leader",
            "term",
            "applied_index",
            "reservation_count",
            "down_reservation_count",
            "pending_reservation_count",
            "unprotected_reservation_count",
            "reason",
        )
        return (
            " ".join(f"{key.removesuffix('_reservation_count')}={status[key]}" for key in keys if key in status)
            + f" problems={[each[:90] for each in status.get('problems', [])[:4]]}"
        )

    def wait_until_installed(self, timeout_seconds=90):
        require_result(
            lambda: all(self.get_status(name).get("pending_reservation_count") == 0 for name in self.ids),
            timeout_seconds,
            "pending_reservation_count 0",
        )

    def list_reservations(self, name, query=""):
        """Returns all pages, or None after an error."""
        reservations, page_token = [], ""
        while True:
            status, page = self.send_request(
                name, "GET", f"/v1/reservations?page_size=5000&page_token={page_token}&{query}", timeout_seconds=20
            )
            if status != 200:
                return None
            reservations += page["reservations"]
            if not (page_token := page["next_page_token"]):
                return reservations

    def get_reserved_mbps(self, name, switch, port):
        """Returns reserved_mbps of the direction that leaves `switch` on `port`, or None after an error."""
        links = self.send_request(name, "GET", f"/v1/links?switch={switch}&port={port}")[1].get("links", [])
        return next((link["reserved_mbps"] for link in links if link["source"] == switch), None)

    def set_links(self, links, is_up):
        """Fails or repairs each (switch, port) in the emulator. Port 0 stands for the whole switch."""
        batch = MESSAGES["netquorum.emulator.FailureBatch"](
            failures=[{"switch": switch, "port": port, "up": is_up} for switch, port in links]
        )
        with grpc.insecure_channel(EMULATOR_ADDRESS, [("grpc.enable_http_proxy", 0)]) as channel:
            channel.unary_unary("/netquorum.emulator.EmulatorService/ApplyFailures")(batch.SerializeToString(), 20)

    def get_thread_seconds(self, name):
        """Returns {thread name: CPU seconds} of one process."""
        seconds = collections.Counter()
        for stat_file in pathlib.Path(f"/proc/{self.processes[name].pid}/task").glob("*/stat"):
            try:
                thread_name, fields = stat_file.read_text().split("(", 1)[1].rsplit(")", 1)
            except OSError:
                continue
            seconds[re.sub(r"[-#\d]+$", "", thread_name)] += sum(map(int, fields.split()[11:13])) / 100
        return seconds

    def run_calls(self, calls, batch_size=500):
        """Spreads `calls` over the controllers, and returns the count of each last outcome."""
        counts = [collections.Counter() for _ in self.ids]

        def run_share(index):
            stream = CallStream(self, self.ids[index])
            try:
                stream.run_calls(calls[index :: len(self.ids)], batch_size, counts[index])
            except (grpc.RpcError, StopIteration) as error:
                log_message(f"the stream to {self.ids[index]} ended: {str(error)[:250]!r}")
                counts[index]["STREAM_ENDED"] += 1
            stream.close()

        for thread in [start_thread(run_share, index) for index in range(len(self.ids))]:
            thread.join()
        return sum(counts, collections.Counter())

    def require_calls(self, calls, batch_size=500):
        counts = self.run_calls(calls, batch_size)
        if counts["OK"] != len(calls):
            raise RuntimeError(f"expected {len(calls)} successful calls, got {dict(counts)}")


class CallStream:
    """One MultiplexCalls stream."""

    def __init__(self, cluster, name):
        self._channel = grpc.insecure_channel(
            f"127.0.0.1:{cluster.get_port(name)}",
            [
                ("grpc.use_local_subchannel_pool", 1),
                ("grpc.enable_http_proxy", 0),
                ("grpc.max_receive_message_length", -1),
            ],
        )
        self._batches = queue.Queue()
        self._results = self._channel.stream_stream(
            "/netquorum.v1.CallService/MultiplexCalls", None, MESSAGES["ResultBatch"].FromString
        )(iter(self._batches.get, None), timeout=900)

    def run_batch(self, calls):
        """`calls` has one {action: fields} per call. Returns "OK" or the reason for each."""
        self._batches.put(
            MESSAGES["CallBatch"](
                calls=[{"call_id": index + 1, **call} for index, call in enumerate(calls)]
            ).SerializeToString()
        )
        outcomes, remaining_count = [None] * len(calls), len(calls)
        while remaining_count:
            for result in next(self._results).results:
                reason = result.failure.reason
                outcomes[result.call_id - 1] = REASONS[reason].name if reason else "OK"
                remaining_count -= 1
        return outcomes

    def run_calls(self, calls, batch_size, counts):
        """Repeats each call after a transient error, at most 20 times, and adds its last outcome to `counts`."""
        for start in range(0, len(calls), batch_size):
            pending = calls[start : start + batch_size]
            for attempts_left in reversed(range(20)):
                outcomes = self.run_batch(pending)
                counts.update(each for each in outcomes if each not in TRANSIENT_REASONS or not attempts_left)
                pending = [call for call, outcome in zip(pending, outcomes) if outcome in TRANSIENT_REASONS]
                if not pending:
                    break
                time.sleep(0.2)

    def close(self):
        self._batches.put(None)
        self._channel.close()


class WriteProbe:
    """Starts two reserves per second between two switches, each with a new id, and releases the successful ones."""

    def __init__(self, cluster, source, destination):
        self.results = []
        self._cluster = cluster
        self._request = {"source": source, "destination": destination, "bandwidth_mbps": 1, "max_delay_us": 1_000_000}
        self._is_stopped = False
        self._threads = []
        start_thread(self._start_writes)

    def _start_writes(self):
        while not self._is_stopped:
            self._threads.append(start_thread(self._send_writes, len(self._threads)))
            time.sleep(0.5)

    def _send_writes(self, index):
        name, start = self._cluster.ids[index % len(self._cluster.ids)], time.monotonic()
        path = f"/v1/reservations/probe-{id(self)}-{index}"
        status, reply = self._cluster.send_request(name, "PUT", path, self._request, 20)
        self.results.append((reply["state"] if status == 200 else reply.get("reason"), time.monotonic() - start))
        if status == 200:
            self._cluster.send_request(name, "DELETE", path, timeout_seconds=20)

    def stop_writes(self):
        self._is_stopped = True
        for thread in list(self._threads):
            thread.join()

    def get_median_seconds(self):
        return statistics.median(seconds for _, seconds in self.results)

    def describe_results(self):
        return (
            f"{dict(collections.Counter(outcome for outcome, _ in self.results))},"
            f" median {self.get_median_seconds():.2f} s, maximum {max(each for _, each in self.results):.2f} s"
        )


def create_reserve(reservation_id, source, destination, bandwidth_mbps=1, **fields):
    return {
        "reserve": {
            "id": reservation_id,
            "source": source,
            "destination": destination,
            "wait_for": "COMMITTED",
            "bandwidth_mbps": bandwidth_mbps,
            "max_delay_us": 1_000_000,
            **fields,
        }
    }


def run_script(run_scenario):
    """`run_scenario(cluster, is_control)` returns whether the bug showed, and the last line."""

    def run_with_cluster(directory, is_control):
        cluster = Cluster(directory)
        try:
            return run_scenario(cluster, is_control)
        finally:
            threading.excepthook = lambda _: None  # The load threads fail when the processes stop.
            cluster.stop_processes()
            if log_directory := os.environ.get("LOG_DIRECTORY"):
                shutil.copytree(
                    directory, log_directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns("cluster", "runtime")
                )

    run_reproducer(run_with_cluster)
