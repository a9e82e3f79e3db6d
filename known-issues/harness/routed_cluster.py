"""Shared code: a cluster of unchanged `netquorum controller` processes, and clients of both APIs.

Each controller runs in a network namespace of its own. A userspace router forwards the IP packets
between TUN devices, and delays or drops them by source, destination and service. Needs root, a C
compiler and /usr/bin/python3 with grpcio and grpcio-tools. The working directory is a checkout.
"""

import asyncio
import collections
import ctypes
import fcntl
import json
import mmap
import os
import pathlib
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse

os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"
os.environ.setdefault("GRPC_VERBOSITY", "NONE")

import grpc
from google.protobuf import descriptor_pb2, json_format, message_factory
from grpc_tools import protoc

CHECKOUT = pathlib.Path.cwd()
LAUNCHER = str(CHECKOUT / "bin" / "netquorum")
CLIENT_NODE = 31  # The node of the clients and of the switch emulator.
SECOND_HOST_OFFSET = 16  # Node N + 16 has the address of node N, and gets the packets of senders that are cut off from N.
PEER, API, OPENFLOW = range(3)
REGIONS = ["region0", "region1", "region2"]
CLONE_NEWNET = 0x40000000

ROUTER_SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
struct rule { int32_t drop_percent, delay_us; };
struct packet { struct packet *next; int64_t due_us; int size; char data[]; };
static struct packet *heads[32][32], *tails[32][32];
static int64_t get_micros(void) {
  struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000LL + now.tv_nsec / 1000;
}
int main(int argc, char **argv) {
  volatile struct rule (*rules)[32][3] =
      mmap(0, 32 * 32 * 3 * sizeof(struct rule), PROT_READ, MAP_SHARED, open(argv[1], O_RDONLY), 0);
  struct pollfd polls[32]; int nodes[32], files[32] = {0}, count = argc - 2;
  for (int i = 0; i < count; i++) {
    sscanf(argv[i + 2], "%d:%d", &nodes[i], &polls[i].fd);
    polls[i].events = POLLIN; files[nodes[i]] = polls[i].fd;
  }
  static unsigned char buffer[65536];
  for (;;) {
    int64_t now = get_micros(), next = now + 100000;
    for (int i = 0; i < count; i++) for (int j = 0; j < count; j++) {
      struct packet **head = &heads[nodes[i]][nodes[j]];
      while (*head && (*head)->due_us <= now) {
        struct packet *due = *head; *head = due->next;
        if (write(polls[j].fd, due->data, due->size) < 0) {}
        free(due);
      }
      if (*head && (*head)->due_us < next) next = (*head)->due_us;
    }
    struct timespec timeout = {0, (next - now + 200) * 1000};
    ppoll(polls, count, &timeout, 0);
    now = get_micros();
    for (int i = 0; i < count; i++) {
      int size;
      for (int n = 0; polls[i].revents && n < 64 && (size = read(polls[i].fd, buffer, sizeof buffer)) > 0; n++) {
        int source = nodes[i], target = buffer[19];
        if (buffer[0] != 0x45 || buffer[16] != 10 || target > 31 || !files[target]) continue;
        int first = buffer[20] << 8 | buffer[21], second = buffer[22] << 8 | buffer[23];
        int service = first == 7500 || second == 7500 ? 1 : first == 6653 || second == 6653 ? 2 : 0;
        if (target < 15 && files[target + 16] && rules[source][target][service].drop_percent == 100) target += 16;
        int delay_us = rules[source][target][service].delay_us;
        /* A negative drop_percent is the negated size of the largest packet that passes. */
        if (rules[source][target][service].drop_percent < 0 && size > -rules[source][target][service].drop_percent) continue;
        if (rand() % 100 < rules[source][target][service].drop_percent) continue;
        if (!delay_us) { if (write(files[target], buffer, size) < 0) {} continue; }
        struct packet *queued = malloc(sizeof *queued + size);
        *queued = (struct packet){0, now + delay_us, size}; memcpy(queued->data, buffer, size);
        if (heads[source][target]) tails[source][target]->next = queued; else heads[source][target] = queued;
        tails[source][target] = queued;
      }
    }
  }
}
"""


class SetupError(Exception):
    pass


def enter_namespace():
    """Runs the script again in new network and pid namespaces, so that no process outlives it."""
    if os.environ.get("HARNESS_IN_NAMESPACE") != "1":
        os.execvpe("unshare", ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc",
                               sys.executable, "-B", *sys.argv], {**os.environ, "HARNESS_IN_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_reproducer(run_scenario):
    """Exits with the result of `run_scenario(directory, is_control)`, or with 2 if it raises."""
    enter_namespace()
    directory = pathlib.Path(tempfile.mkdtemp(prefix="netquorum-"))
    try:
        exit_code = asyncio.new_event_loop().run_until_complete(
            asyncio.wait_for(run_scenario(directory, "--control" in sys.argv), 175))
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error!r}")
        exit_code = 2
    for cluster in Cluster.instances:
        cluster.stop_processes()
    shutil.rmtree(directory, ignore_errors=True)
    sys.stdout.flush()
    os._exit(exit_code)


def get_address(node):
    return f"10.9.0.{node if node == CLIENT_NODE else node % SECOND_HOST_OFFSET}"


def create_tun_device(node):
    """Creates the node's device in the namespace of the calling thread, and returns its descriptor."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH22x", b"tun0", 0x1001))  # TUNSETIFF
    subprocess.run(["ip", "-batch", "-"], check=True, text=True, input=(
        f"link set lo up\naddr add {get_address(node)}/24 dev tun0\nlink set tun0 mtu 32000 txqueuelen 10000 up\n"))
    return descriptor


def create_topology(regions_by_switch, links):
    """Each of `links` is (source, target, capacity_mbps, delay_us). Ports are numbered from 1."""
    port_counts = dict.fromkeys(regions_by_switch, 0)
    topology = {"nodes": [{"id": switch, "dpid": index + 1, "region": region}
                          for index, (switch, region) in enumerate(regions_by_switch.items())], "links": []}
    for source, target, capacity_mbps, delay_us in links:
        port_counts[source] += 1
        port_counts[target] += 1
        topology["links"].append({
            "source": source, "target": target, "source_port": port_counts[source],
            "target_port": port_counts[target], "capacity_mbps": capacity_mbps, "delay_us": delay_us})
    return topology


class Cluster:
    """Controller cN is node N, in the region with index (N - 1) % 3."""

    instances = []

    def __init__(self, directory, member_count, topology, round_trip_ms=None, java_options="-XX:TieredStopAtLevel=1",
                 environment=None, spare_nodes=()):
        self.directory, self.topology = directory, topology
        self.nodes = list(range(1, member_count + 1))
        self.launcher = LAUNCHER
        self.hosts = [*self.nodes, *spare_nodes]
        self.round_trip_ms = round_trip_ms or [[0] * 3] * 3
        self.processes, self.namespaces = {}, {}
        self.environment = {**(environment or os.environ), "NETQUORUM_JAVA_OPTIONS": f"-Xmx768m -XX:-UsePerfData {java_options}"}
        Cluster.instances.append(self)

    def _create_network(self):
        descriptors = {CLIENT_NODE: create_tun_device(CLIENT_NODE)}

        def create_namespace(node):
            if ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:
                self.namespaces[node] = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
                descriptors[node] = create_tun_device(node)

        for node in self.hosts:
            thread = threading.Thread(target=create_namespace, args=(node,))
            thread.start()
            thread.join()
        with open(self.directory / "rules", "w+b") as file:
            file.truncate(32 * 32 * 3 * 8)
            self.rules = (ctypes.c_int32 * 2 * 3 * 32 * 32).from_buffer(mmap.mmap(file.fileno(), 0))
        self.heal_network()
        subprocess.run(["cc", "-O2", "-xc", "-o", self.directory / "router", "-"], input=ROUTER_SOURCE,
                       text=True, check=True)
        self.processes["router"] = subprocess.Popen(
            [self.directory / "router", self.directory / "rules", *(f"{k}:{v}" for k, v in descriptors.items())],
            pass_fds=list(descriptors.values()), start_new_session=True)

    def heal_network(self):
        for source in (*self.hosts, CLIENT_NODE):
            for target in (*self.hosts, CLIENT_NODE):
                for service in range(3):
                    self.rules[source][target][service][0] = 0
                    self.rules[source][target][service][1] = 0 if CLIENT_NODE in (source, target) else int(
                        500 * self.round_trip_ms[(source - 1) % 3][(target - 1) % 3])

    def drop_packets(self, sources, targets, services=(PEER,), percent=100, is_one_way=False):
        for source in sources:
            for target in targets:
                for service in services:
                    self.rules[source][target][service][0] = percent
                    if not is_one_way:
                        self.rules[target][source][service][0] = percent

    def set_switch_round_trip(self, round_trip_ms):
        for node in self.hosts:
            self.rules[node][CLIENT_NODE][OPENFLOW][1] = self.rules[CLIENT_NODE][node][OPENFLOW][1] = int(500 * round_trip_ms)

    def _start_process(self, name, command, environment):
        with open(self.directory / f"{name}.log", "ab") as log:
            return subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                    start_new_session=True)

    def start_controller(self, node):
        runtime_directory = self.directory / f"runtime{node}"
        runtime_directory.mkdir(exist_ok=True)
        self.processes[node] = self._start_process(
            f"c{node}", ["nsenter", f"--net=/proc/{os.getpid()}/fd/{self.namespaces[node]}", self.launcher, "controller",
                         "--config", str(self.directory / "cluster" / f"c{node}" / "config.json")],
            {**self.environment, "NETQUORUM_RUNTIME_DIRECTORY": str(runtime_directory)})

    def kill_controller(self, node):
        if process := self.processes.pop(node, None):
            process.kill()
            process.wait()

    def pause_process(self, name):
        self.processes[name].send_signal(signal.SIGSTOP)

    def resume_process(self, name):
        self.processes[name].send_signal(signal.SIGCONT)

    def stop_processes(self):
        for name in list(self.processes):
            self.kill_controller(name)

    async def start_cluster(self):
        """Returns a Client once every controller is ready and every switch is reconciled."""
        self._create_network()
        (self.directory / "topology.json").write_text(json.dumps(self.topology))
        (self.directory / "controllers.json").write_text(json.dumps({"controllers": [
            {"host": get_address(node), "region": REGIONS[(node - 1) % 3]} for node in self.nodes]}))
        subprocess.run([self.launcher, "init", self.directory / "controllers.json", "--insecure", "--directory",
                        self.directory / "cluster"], check=True, stdout=subprocess.DEVNULL)
        (self.directory / "cluster.json").write_text(json.dumps({
            "controllers": [{"id": f"c{node}", "region": REGIONS[(node - 1) % 3],
                             "api_url": f"http://{get_address(node)}:7500",
                             "openflow_address": f"{get_address(node)}:6653"} for node in self.nodes],
            "emulators": [{"id": "e1", "control_address": "127.0.0.1:7600"}], "topology_file": "topology.json"}))
        for node in self.nodes:
            self.start_controller(node)
        self.processes["emulator"] = self._start_process(
            "emulator", [LAUNCHER, "emulator", "--directory", str(self.directory), "--id", "e1"], self.environment)
        client = Client()
        if not await client.wait_until_ready(self.nodes, 90):
            raise SetupError("the controllers are not ready after 90 s")
        outcome, reply = await client.call_http(1, "PUT", "/v1/inventory", self.topology, 20)
        if outcome != "OK" or not await client.wait_until_reconciled(self.nodes, 60):
            raise SetupError(f"the switches are not reconciled after 60 s; PUT /v1/inventory gave {reply}")
        return client


def convert_message(message):
    """Returns a protobuf message in the form of the HTTP/JSON API."""
    result = {}
    for field in message.DESCRIPTOR.fields:
        value = getattr(message, field.name)
        if field.label == field.LABEL_REPEATED:
            result[field.name] = [convert_message(each) for each in value] if field.message_type else list(value)
        elif field.enum_type:
            result[field.name] = field.enum_type.values_by_number[value].name
        elif not field.message_type:
            result[field.name] = value
        elif message.HasField(field.name):
            result[field.name] = convert_message(value)
    return result


class Client:
    """Calls return (outcome, reply). An outcome is OK, an error reason, NOT_SENT or NO_REPLY. Nothing is retried."""

    def __init__(self):
        with tempfile.NamedTemporaryFile() as output:
            roots = [CHECKOUT / "api/src/main/protobuf", CHECKOUT / "emulator/src/main/protobuf"]
            files = [*roots[0].rglob("*.proto"), roots[1] / "emulator.proto"]
            if protoc.main(["protoc", *(f"-I{root}" for root in roots), "--include_imports", f"-o{output.name}",
                            *map(str, files)]):
                raise SetupError("protoc failed; the working directory must be a checkout")
            descriptors = descriptor_pb2.FileDescriptorSet.FromString(output.read()).file
        self.classes = message_factory.GetMessages(descriptors)
        self._methods = {
            (file.package == "netquorum.emulator", method.name): (
                f"/{file.package}.{service.name}/{method.name}",
                self.classes[method.input_type[1:]], self.classes[method.output_type[1:]])
            for file in descriptors for service in file.service for method in service.method}
        self._channels, self._idle_connections = {}, {}

    def create_stub(self, node, method, kind):
        """Returns the stub and the request class. The node "emulator" is the emulator's control service."""
        if node not in self._channels:
            self._channels[node] = grpc.aio.insecure_channel(
                "127.0.0.1:7600" if node == "emulator" else f"{get_address(node)}:7500",
                [("grpc.enable_retries", 0), ("grpc.enable_http_proxy", 0), ("grpc.max_receive_message_length", -1),
                 ("grpc.initial_reconnect_backoff_ms", 100), ("grpc.max_reconnect_backoff_ms", 300)])
        path, request_class, reply_class = self._methods[node == "emulator", method]
        return getattr(self._channels[node], kind)(
            path, request_class.SerializeToString, reply_class.FromString), request_class

    async def call_grpc(self, node, method, request=None, timeout_seconds=6.0, convert=convert_message):
        stub, request_class = self.create_stub(node, method, "unary_unary")
        try:
            reply = await stub(json_format.ParseDict(request or {}, request_class()), timeout=timeout_seconds)
            return "OK", convert(reply) if convert else reply
        except grpc.aio.AioRpcError as error:
            return get_grpc_outcome(error), {"message": (error.details() or "")[:300], "status": error.code().name}

    def open_stream(self, node, method, request, timeout_seconds):
        stub, request_class = self.create_stub(node, method, "unary_stream")
        return stub(json_format.ParseDict(request, request_class()), timeout=timeout_seconds)

    async def call_http(self, node, method, path, request=None, timeout_seconds=6.0, close_delay_seconds=0,
                        cookies=None):
        """After a timeout, the connection is closed `close_delay_seconds` later."""
        body = b""
        if method in ("GET", "DELETE"):
            if request:
                path += "?" + urllib.parse.urlencode(
                    {key: json.dumps(value) if isinstance(value, bool) else value for key, value in request.items()})
        else:
            body = json.dumps(request).encode()
        cookie_header = "Cookie: " + "; ".join(map("=".join, cookies.items())) + "\r\n" if cookies else ""
        outcome, writer = "NOT_SENT", None
        idle_connections = self._idle_connections.setdefault(node, [])
        try:
            async with asyncio.timeout(timeout_seconds):
                while idle_connections and not writer:
                    reader, writer, idle_time = idle_connections.pop()
                    if reader.at_eof() or writer.is_closing() or time.time() - idle_time > 5:
                        writer.close()
                        writer = None
                if not writer:
                    reader, writer = await asyncio.open_connection(get_address(node), 7500)
                outcome = "NO_REPLY"
                writer.write(f"{method} {path} HTTP/1.1\r\nHost: controller\r\n{cookie_header}"
                             f"Content-Length: {len(body)}\r\n\r\n".encode() + body)
                lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
                headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines[1:])}
                if "content-length" in headers:
                    content = await reader.readexactly(int(headers["content-length"]))
                else:
                    content = b""
                    while size := int(await reader.readuntil(b"\r\n"), 16):
                        content += (await reader.readexactly(size + 2))[:-2]
                    await reader.readexactly(2)
        except (OSError, EOFError) as error:
            if writer and close_delay_seconds:
                asyncio.get_running_loop().call_later(close_delay_seconds, writer.close)
            elif writer:
                writer.close()
                await asyncio.sleep(0)  # The event loop closes the socket before the caller continues.
            return outcome, {"message": repr(error)}
        idle_connections.append((reader, writer, time.time()))
        if cookies is not None and "set-cookie" in headers:
            name, _, value = headers["set-cookie"].split(";")[0].partition("=")
            cookies[name] = value
        status = int(lines[0].split()[1])
        reply = json.loads(content) if "json" in headers.get("content-type", "") else {"text": content.decode()}
        return ("OK", reply) if status == 200 else (reply.get("reason", "NO_REASON"), {**reply, "status": status})

    async def require_http(self, node, method, path, request=None):
        """Returns the reply of a call that the set-up needs."""
        outcome, reply = await self.call_http(node, method, path, request, 10)
        if outcome != "OK":
            raise SetupError(f"{method} {path} on c{node} gave {outcome}: {reply}")
        return reply

    async def reserve_path(self, node, reservation_id, source, destination, bandwidth_mbps, **fields):
        """Repeats the reserve until it is INSTALLED."""
        for _ in range(30):
            _, reply = await self.call_http(node, "PUT", f"/v1/reservations/{reservation_id}", {
                "source": source, "destination": destination, "bandwidth_mbps": bandwidth_mbps,
                "max_delay_us": 1_000_000, **fields})
            if reply.get("state") == "INSTALLED":
                return reply
            await asyncio.sleep(0.3)
        raise SetupError(f"the reserve of {reservation_id} gave {reply}")

    async def multiplex_calls(self, node, create_call, call_count, window=6000):
        """Sends `create_call(index)` for each index on one stream. Returns the number of results by error reason."""
        stub, batch_class = self.create_stub(node, "MultiplexCalls", "stream_stream")
        counts = collections.Counter()

        async def generate_batches():
            for first in range(0, call_count, 200):
                while first - counts.total() > window:
                    await asyncio.sleep(0.005)
                yield batch_class(calls=[{"call_id": index, **create_call(index)}
                                         for index in range(first, min(call_count, first + 200))])
            while counts.total() < call_count:
                await asyncio.sleep(0.01)

        async for batch in stub(generate_batches(), timeout=150):
            counts.update(result.failure.reason for result in batch.results)
        reasons = self.classes["netquorum.v1.CallResult"].DESCRIPTOR.nested_types[0].fields_by_name["reason"].enum_type
        return collections.Counter({reasons.values_by_number[number].name if number else "OK": count
                                    for number, count in counts.items()})

    async def get_statuses(self, nodes):
        results = await asyncio.gather(*(self.call_http(node, "GET", "/v1/status", None, 1) for node in nodes))
        return [reply if outcome == "OK" else {} for outcome, reply in results]

    async def find_leader(self, nodes):
        statuses = [each for each in await self.get_statuses(nodes) if each.get("leader")]
        return int(max(statuses, key=lambda each: each["term"])["leader"][1:]) if statuses else None

    async def _wait_for_statuses(self, nodes, timeout_seconds, is_expected):
        deadline = time.time() + timeout_seconds
        while time.time() < deadline:
            statuses = await self.get_statuses(nodes)
            if all(each.get("ready") for each in statuses) and is_expected(statuses):
                return True
            await asyncio.sleep(0.2)
        return False

    async def wait_until_ready(self, nodes, timeout_seconds):
        return await self._wait_for_statuses(nodes, timeout_seconds, lambda _: True)

    async def wait_for_leader(self, nodes, expected_nodes):
        """The policy moves the leader to the best region after about 10 s."""
        if not await self._wait_for_statuses(nodes, 60, lambda statuses: all(
                each["leader"] in [f"c{node}" for node in expected_nodes] for each in statuses)):
            raise SetupError(f"none of the nodes {expected_nodes} leads after 60 s")

    async def wait_until_reconciled(self, nodes, timeout_seconds):
        return await self._wait_for_statuses(nodes, timeout_seconds, lambda statuses: (
            sum(each["reconciled_switch_count"] for each in statuses) >= statuses[0]["switch_count"]
            and all(each["fresh_link_count"] == each["link_count"] > 0 for each in statuses)))

    async def set_link_state(self, switch, port, is_up):
        """Port 0 selects the whole switch. Returns the Unix time of the change."""
        outcome, reply = await self.call_grpc(
            "emulator", "ApplyFailures", {"failures": [{"switch": switch, "port": port, "up": is_up}]}, 20)
        if outcome != "OK":
            raise SetupError(f"ApplyFailures gave {reply}")
        return reply["time_us"] / 1e6

    async def trace_packets(self, packets):
        outcome, reply = await self.call_grpc("emulator", "TracePackets", {"packets": packets}, 20, None)
        if outcome != "OK":
            raise SetupError(f"TracePackets gave {reply}")
        return [{"outcome": trace.Outcome.Name(trace.outcome), "meter_kbps": trace.hops[0].meter_kbps,
                 "hops": [[hop.switch, hop.out_port] for hop in trace.hops]} for trace in reply.traces]


def get_grpc_outcome(error):
    for key, value in error.trailing_metadata() or ():
        if key == "netquorum-reason":
            return value
    return "NOT_SENT" if (error.details() or "").startswith("failed to connect to all addresses") else "NO_REPLY"


def get_option(name, default):
    """Returns the value of the argument --name=value."""
    return next((type(default)(each.partition("=")[2]) for each in sys.argv if each.startswith(f"--{name}=")), default)


def create_java_command(directory, source, *arguments):
    """Returns the command that runs the single-file program `source` with the checkout's jars."""
    source_file = directory / "Program.java"
    source_file.write_text("import org.netquorum.api.*;\nimport org.netquorum.client.*;\n" + source)
    java_home = subprocess.run(["bash", "-c", 'fail() { exit 1; }; source bin/find-jdk.sh; echo "$JAVA_HOME"'],
                               capture_output=True, text=True, check=True).stdout.strip()
    return [f"{java_home}/bin/java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow", "-XX:-UsePerfData", "-cp", f"{CHECKOUT}/build/lib/*", str(source_file),
            *map(str, arguments)]


async def run_cli(*arguments, launcher=LAUNCHER, check=True):
    """Returns the exit status and the output."""
    process = await asyncio.create_subprocess_exec(launcher, *map(str, arguments), stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    lines = (await process.communicate())[0].decode().splitlines()
    output = "\n".join(line for line in lines if "MacAddressUtil" not in line)
    if check and process.returncode:
        raise SetupError(f"netquorum {arguments} exited with {process.returncode}: {output}")
    return process.returncode, output


async def wait_until(condition, timeout_seconds):
    """Returns the first true result of the coroutine function `condition`, or its last one."""
    deadline = time.time() + timeout_seconds
    while not (result := await condition()) and time.time() < deadline:
        await asyncio.sleep(0.1)
    return result
