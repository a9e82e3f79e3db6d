"""Barriers, a reference clock and the collection of result files, on the first load generator's host.

The coordinator sends only times to the hosts. What a host does follows from its copy of the plan.
"""

import collections
import hmac
import http.client
import http.server
import pathlib
import re
import threading
import time

from .plan import COORDINATOR_PORT, BenchmarkError, Plan

TIMEOUT_SECONDS = 600
# A barrier returns a time that is this far in the future, so that every host learns it beforehand.
START_DELAY_SECONDS = 1
CLOCK_PROBE_COUNT = 12


class CoordinatorServer(http.server.ThreadingHTTPServer):
    request_queue_size = 1024
    # Closing the server then waits for the reply to the last host.
    daemon_threads = False

    def __init__(self, plan: Plan, results_directory: pathlib.Path) -> None:
        super().__init__((plan.coordinator.address, COORDINATOR_PORT), RequestHandler)
        self.plan = plan
        self.results_directory = results_directory
        self.condition = threading.Condition()
        self.arrivals: dict[str, set[str]] = collections.defaultdict(set)
        self.release_times: dict[str, float] = {}
        self.failure: str | None = None

    def record_arrival(self, barrier: str, address: str) -> None:
        with self.condition:
            self.arrivals[barrier].add(address)
            if len(self.arrivals[barrier]) == len(self.plan.hosts):
                self.release_times.setdefault(barrier, time.time() + START_DELAY_SECONDS)
                self.condition.notify_all()

    def record_failure(self, message: str) -> None:
        with self.condition:
            self.failure = self.failure or message
            self.condition.notify_all()

    def await_barrier(self, barrier: str) -> float:
        """A host's failure ends every wait, except that for the results, which explain the failure."""
        with self.condition:
            self.condition.wait_for(
                lambda: barrier in self.release_times or (self.failure and barrier != "uploaded"), TIMEOUT_SECONDS)
            if barrier in self.release_times:
                return self.release_times[barrier]
            missing = [host.address for host in self.plan.hosts if host.address not in self.arrivals[barrier]]
            raise BenchmarkError(self.failure or f"barrier {barrier}: timeout of {TIMEOUT_SECONDS} s for {missing}")


class RequestHandler(http.server.BaseHTTPRequestHandler):
    """Serves POST /OPERATION/HOST_ADDRESS/NAME. Each successful reply is a Unix time."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    timeout = TIMEOUT_SECONDS
    server: CoordinatorServer

    def do_POST(self) -> None:
        plan = self.server.plan
        match = re.fullmatch(r"/(clock|health|arrive|await|fail|upload)/([^/]+)/(\w[\w.-]*)", self.path)
        if not hmac.compare_digest(self.headers.get("Authorization", "").encode(), plan.secret.encode()):
            self.send_text(403, "the secret differs; copy the same prepared directory to every host")
        elif not match or all(host.address != match[2] for host in plan.hosts):
            self.send_text(404, f"invalid path {self.path}")
        else:
            try:
                self.send_text(200, repr(self.execute_operation(*match.groups())))
            except BenchmarkError as error:
                self.send_text(503, str(error))

    def execute_operation(self, operation: str, address: str, name: str) -> float:
        remaining_bytes = int(self.headers.get("Content-Length", 0))
        if operation == "upload":
            path = self.server.results_directory / address / name
            path.parent.mkdir(exist_ok=True)
            with path.open("wb") as file:
                while remaining_bytes and (chunk := self.rfile.read(min(remaining_bytes, 1 << 20))):
                    remaining_bytes -= file.write(chunk)
        elif operation == "fail":
            self.server.record_failure(f"host {address} failed: {self.rfile.read(remaining_bytes).decode()}")
        elif operation == "health" and self.server.failure:
            raise BenchmarkError(self.server.failure)
        elif operation in ("arrive", "await"):
            self.server.record_arrival(name, address)
        return self.server.await_barrier(name) if operation == "await" else time.time()

    def send_text(self, status: int, text: str) -> None:
        body = text.encode()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


class CoordinatorClient:
    """The requests of one host. Thread-safe."""

    def __init__(self, plan: Plan, address: str) -> None:
        self.plan = plan
        self.address = address

    def open_connection(self) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(self.plan.coordinator.address, COORDINATOR_PORT,
                                          timeout=TIMEOUT_SECONDS + 10, blocksize=1 << 20)

    def send_request(self, operation: str, name: str, body=b"", body_bytes: int = 0,
                     connection: http.client.HTTPConnection | None = None) -> float:
        active_connection = connection or self.open_connection()
        try:
            active_connection.request("POST", f"/{operation}/{self.address}/{name}", body,
                                      {"Authorization": self.plan.secret, "Content-Length": str(body_bytes)})
            response = active_connection.getresponse()
            text = response.read().decode()
        finally:
            if connection is None:
                active_connection.close()
        if response.status != 200:
            raise BenchmarkError(text)
        return float(text)

    def await_server(self) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                self.send_request("clock", "probe")
                return
            except OSError as error:
                if time.monotonic() > deadline:
                    raise BenchmarkError(f"cannot reach the coordinator {self.plan.coordinator.address}: {error}")
                time.sleep(0.2)

    def await_barrier(self, name: str) -> float:
        """Waits until all hosts have arrived, and returns the same Unix time on each."""
        return self.send_request("await", name)

    def require_no_failure(self) -> None:
        self.send_request("health", "probe")

    def report_arrival(self, name: str) -> None:
        self.send_request("arrive", name)

    def report_failure(self, message: str) -> None:
        self.send_request("fail", "message", message.encode(), len(message.encode()))

    def upload_file(self, path: pathlib.Path) -> None:
        with path.open("rb") as file:
            self.send_request("upload", path.name, file, path.stat().st_size)

    def measure_clock_offset(self) -> float:
        """Returns the seconds by which the coordinator's clock is ahead, assuming symmetric delays."""
        connection = self.open_connection()
        probes = []
        for _ in range(CLOCK_PROBE_COUNT):
            start = time.time()
            remote_time = self.send_request("clock", "probe", connection=connection)
            end = time.time()
            probes.append((end - start, remote_time - (start + end) / 2))
        connection.close()
        return min(probes)[1]
