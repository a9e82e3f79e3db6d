"""Shared code: a cluster of `netquorum controller` processes and one emulator, in a new network namespace."""

import collections
import http.client
import json
import os
import pathlib
import queue
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"
os.environ.setdefault("GRPC_VERBOSITY", "NONE")

import grpc
from google.protobuf import descriptor_pb2, message_factory
from grpc_tools import protoc

CHECKOUT = pathlib.Path.cwd()
LAUNCHER = CHECKOUT / "bin" / "netquorum"
IS_CONTROL = "--control" in sys.argv
TRANSIENT_REASONS = {"OVERLOADED", "NO_QUORUM", "STALE_VIEW", "OUTCOME_UNKNOWN"}


class SetupError(Exception):
    pass


def compile_schema():
    directory = CHECKOUT / "api/src/main/protobuf"
    with tempfile.NamedTemporaryFile() as output:
        files = [str(file) for file in directory.rglob("*.proto")]
        if not files or protoc.main(["protoc", f"-I{directory}", "--include_imports", f"-o{output.name}", *files]):
            print(f"set-up failed: cannot compile the schema in {directory}")
            sys.exit(2)
        classes = message_factory.GetMessages(descriptor_pb2.FileDescriptorSet.FromString(output.read()).file)
    return {name.rsplit(".", 1)[1]: value for name, value in classes.items() if name.startswith("netquorum.v1.")}


MESSAGES = compile_schema()
REASONS = MESSAGES["Call"].DESCRIPTOR.file.pool.FindEnumTypeByName("netquorum.v1.Reason").values_by_number
START_TIME = time.monotonic()


def log_message(text):
    print(f"[{time.monotonic() - START_TIME:6.1f}] {text}", flush=True)


def wait_until(condition, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def create_topology(switch_ids, switch_pairs, capacity_mbps=4_000_000):
    """Returns an inventory with one link per pair of switch ids. Link ports start at 100."""
    next_ports = collections.defaultdict(lambda: 100)
    links = []
    for source, target in switch_pairs:
        links.append({"source": source, "target": target, "source_port": next_ports[source],
                      "target_port": next_ports[target], "capacity_mbps": capacity_mbps, "delay_us": 100})
        next_ports[source] += 1
        next_ports[target] += 1
    nodes = [{"id": name, "dpid": index + 1, "region": "r"} for index, name in enumerate(switch_ids)]
    return {"nodes": nodes, "links": links}


def create_ring(switch_count, id_format="s{}"):
    ids = [id_format.format(index) for index in range(switch_count)]
    return create_topology(ids, [(ids[index], ids[(index + 1) % switch_count]) for index in range(switch_count)])


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.ids = ["c1", "c2", "c3"]
        self.processes = {}
        self.heap = None

    def start(self, topology, heap):
        """Starts three controllers with -Xmx`heap` and the emulator, and loads `topology`."""
        self.heap = heap
        description = self.directory / "controllers.json"
        description.write_text(json.dumps({"controllers": [{"host": "127.0.0.1", "region": "r"}] * 3}))
        self.run_command("init", description, "--insecure")
        root = self.directory / "cluster"
        (root / "network.json").write_text(json.dumps(topology))
        (root / "cluster.json").write_text(json.dumps({
            "controllers": [{"id": name, "region": "r", "api_url": f"http://127.0.0.1:{self.get_port(name)}",
                             "openflow_address": f"127.0.0.1:{6653 + index}"} for index, name in enumerate(self.ids)],
            "emulators": [{"id": "e1", "control_address": "127.0.0.1:7600"}], "topology_file": "network.json"}))
        for name in self.ids:
            self.start_controller(name)
        self._start_process("e1", "-Xmx1500m", "emulator", "--directory", root, "--id", "e1")
        if not wait_until(lambda: all(self.get_status(name).get("ready") for name in self.ids), 90):
            raise SetupError("the controllers did not become ready")
        status, reply = self.send_request("c1", "PUT", "/v1/inventory",
                                          {key: topology[key] for key in ("nodes", "links")}, 60)
        if status != 200:
            raise SetupError(f"PUT /v1/inventory returned {status} {reply}")
        if not wait_until(self.is_reconciled, 90):
            raise SetupError(f"the switches were not reconciled: {self.get_status('c1')}")

    def is_reconciled(self):
        statuses = [self.get_status(name) for name in self.ids]
        return (all(each.get("ready") and each["fresh_link_count"] == each["link_count"] for each in statuses)
                and sum(each["reconciled_switch_count"] for each in statuses) == statuses[0]["switch_count"])

    def run_command(self, *arguments, check=True):
        result = subprocess.run([LAUNCHER, *map(str, arguments), "--directory", self.directory / "cluster"],
                                capture_output=True, text=True, timeout=600, check=False)
        if check and result.returncode:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_controller(self, name):
        self._start_process(name, f"-Xmx{self.heap} -Xlog:gc:file={self.directory / name}.gc::filecount=0",
                            "controller", "--config", self.directory / "cluster" / name / "config.json")

    def _start_process(self, name, java_options, *arguments):
        with open(self.directory / f"{name}.log", "ab") as output:
            self.processes[name] = subprocess.Popen(
                [LAUNCHER, *map(str, arguments)], stdin=subprocess.DEVNULL, stdout=output, stderr=output,
                env={**os.environ, "NETQUORUM_JAVA_OPTIONS": java_options,
                     "NETQUORUM_RUNTIME_DIRECTORY": str(self.directory / "runtime")})

    def stop(self):
        for process in self.processes.values():
            process.kill()
            process.wait()

    def get_port(self, name):
        return 7500 + self.ids.index(name)

    def send_request(self, name, method, path, body=None, timeout_seconds=8):
        """Returns the HTTP status and the body, or 0 and the error."""
        connection = http.client.HTTPConnection("127.0.0.1", self.get_port(name), timeout=timeout_seconds)
        try:
            connection.request(method, path, body and json.dumps(body, separators=(",", ":")))
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()

    def get_status(self, name):
        return self.send_request(name, "GET", "/v1/status", timeout_seconds=2)[1]

    def get_metric(self, name, metric):
        found = re.search(rf"^{metric}(?:{{.*}})? (\S+)$", str(self.send_request(name, "GET", "/metrics")[1]), re.M)
        return found and float(found.group(1))

    def find_follower(self):
        leader = self.get_status("c1").get("leader")
        return next(name for name in self.ids if name != leader)

    def list_exited(self):
        """Returns {controller id: exit status and the last OutOfMemoryError of its log}."""
        exited = {}
        for name in self.ids:
            if self.processes[name].poll() is not None:
                errors = re.findall(r"OutOfMemoryError.*", (self.directory / f"{name}.log").read_text())
                exited[name] = f"exit {self.processes[name].returncode}, {errors[-1] if errors else 'see its log'}"
        return exited

    def get_heap_mib(self, name, pause_count=5):
        """Returns the least heap in use after the last `pause_count` collections, from the JVM's log."""
        sizes = re.findall(r"->(\d+)M\(", (self.directory / f"{name}.gc").read_text())
        return min(map(int, sizes[-pause_count:]), default=0)

    def open_channel(self, name, *options):
        """Returns a gRPC channel with a connection of its own."""
        return grpc.insecure_channel(f"127.0.0.1:{self.get_port(name)}", [
            ("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0),
            ("grpc.max_receive_message_length", 256 << 20), *options])


class CallStream:
    """One MultiplexCalls stream."""

    def __init__(self, cluster, name, timeout_seconds=900):
        self._channel = cluster.open_channel(name)
        self._batches = queue.Queue()
        self._results = self._channel.stream_stream(
            "/netquorum.v1.CallService/MultiplexCalls", None, MESSAGES["ResultBatch"].FromString)(
                iter(self._batches.get, None), timeout=timeout_seconds)

    @staticmethod
    def encode_batch(calls):
        """`calls` has one {action: fields} per call; the call_id is its index plus 1."""
        return MESSAGES["CallBatch"](
            calls=[{"call_id": index + 1, **call} for index, call in enumerate(calls)]).SerializeToString()

    def send_batch(self, encoded_batch):
        self._batches.put(encoded_batch)

    def read_outcomes(self, call_count):
        """Returns "OK" or the reason for each call of the last batch. Raises grpc.RpcError if the stream ends."""
        outcomes = [None] * call_count
        while call_count:
            for result in next(self._results).results:
                reason = result.failure.reason
                outcomes[result.call_id - 1] = REASONS[reason].name if reason else "OK"
                call_count -= 1
        return outcomes

    def run_calls(self, calls, batch_size=500):
        """Repeats each call after a transient error, at most 20 times. Returns the count of each last outcome."""
        counts = collections.Counter()
        for start in range(0, len(calls), batch_size):
            pending = calls[start:start + batch_size]
            for attempts_left in reversed(range(20)):
                self.send_batch(self.encode_batch(pending))
                outcomes = self.read_outcomes(len(pending))
                counts.update(each for each in outcomes if each not in TRANSIENT_REASONS or not attempts_left)
                pending = [call for call, outcome in zip(pending, outcomes) if outcome in TRANSIENT_REASONS]
                if not pending:
                    break
                time.sleep(0.2)
        return counts

    def close(self):
        self._batches.put(None)
        self._channel.close()


def create_reserve(reservation_id, source, destination, **fields):
    return {"reserve": {"id": reservation_id, "source": source, "destination": destination,
                        "bandwidth_mbps": 1, "max_delay_us": 1_000_000, **fields}}


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def run_script(scenario):
    """Runs `scenario(cluster)`, which returns (bug_shows, last_line), and exits with 0, 1 or 2."""
    if "STRESS_IN_NAMESPACE" not in os.environ:
        if subprocess.run([LAUNCHER, "--version"], stdout=subprocess.DEVNULL, check=False).returncode:
            print("set-up failed: bin/netquorum --version")
            sys.exit(2)
        os.environ["STRESS_IN_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-n" if os.geteuid() == 0 else "-rn", sys.executable, "-B", *sys.argv])
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cluster = Cluster(pathlib.Path(tempfile.mkdtemp(prefix="netquorum-stress-")))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        bug_shows, last_line = scenario(cluster)
        exit_status = int(bug_shows)
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        exit_status, last_line = 2, f"set-up failed: {str(error)[:300]!r}"
    cluster.stop()
    if log_directory := os.environ.get("LOG_DIRECTORY"):
        shutil.copytree(cluster.directory, log_directory, dirs_exist_ok=True,
                        ignore=shutil.ignore_patterns("cluster", "runtime"))
    shutil.rmtree(cluster.directory)
    print(last_line, flush=True)
    os._exit(exit_status)
