"""The netquorum processes of one host, and requests to a controller."""

import http.client
import json
import os
import pathlib
import ssl
import subprocess
import threading

from .plan import LAUNCHER, BenchmarkError, read_json

REQUEST_TIMEOUT_SECONDS = 2


class ProcessGroup:
    """Starts processes with their logs in `output_directory`, and stops them. Thread-safe."""

    def __init__(self, output_directory: pathlib.Path) -> None:
        self.output_directory = output_directory
        self.lock = threading.Lock()
        self.processes: dict[str, subprocess.Popen] = {}
        self.killed_pids: set[int] = set()
        self.is_closed = False

    def start_process(self, process_id: str, arguments: list, java_options: str = "") -> subprocess.Popen:
        options = f"{java_options} {os.environ.get('NETQUORUM_JAVA_OPTIONS', '')}"
        with self.lock, self.get_log_file(process_id).open("ab") as log:
            if self.is_closed:
                raise BenchmarkError(f"cannot start {process_id}: the run has ended")
            self.processes[process_id] = subprocess.Popen(
                [LAUNCHER, *map(str, arguments)], stdin=subprocess.PIPE, stdout=log, stderr=log, bufsize=0,
                cwd=self.output_directory, env=os.environ | {"NETQUORUM_JAVA_OPTIONS": options})
            return self.processes[process_id]

    def get_log_file(self, process_id: str) -> pathlib.Path:
        return self.output_directory / f"{process_id}.log"

    def get_pids(self) -> dict[str, int]:
        with self.lock:
            return {process_id: process.pid for process_id, process in self.processes.items()}

    def kill_process(self, process_id: str) -> None:
        with self.lock:
            process = self.processes[process_id]
            self.killed_pids.add(process.pid)
        process.kill()
        process.wait()

    def require_no_crash(self) -> None:
        with self.lock:
            for process_id, process in self.processes.items():
                if process.pid not in self.killed_pids and process.poll():
                    last_lines = self.get_log_file(process_id).read_text(errors="replace").splitlines()[-3:]
                    raise BenchmarkError(f"{process_id} exited with {process.returncode}: {' | '.join(last_lines)}")

    def close(self) -> None:
        with self.lock:
            self.is_closed = True
        for process_id in self.processes:
            self.kill_process(process_id)


class ControllerClient:
    """Reads from one controller's HTTP API."""

    def __init__(self, directory: pathlib.Path, controller_id: str) -> None:
        cluster = read_json(directory / "cluster.json")
        self.url = next(entry["api_url"] for entry in cluster["controllers"] if entry["id"] == controller_id)
        self.token = (directory / cluster["token_file"]).read_text().strip()
        self.context = ssl.create_default_context(cafile=directory / cluster["authority_file"])

    def fetch_text(self, path: str) -> str:
        """Returns "" if the controller does not answer, which is expected during a fault."""
        connection = http.client.HTTPSConnection(
            self.url.removeprefix("https://"), timeout=REQUEST_TIMEOUT_SECONDS, context=self.context)
        try:
            connection.request("GET", path, headers={"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else ""
        except (OSError, http.client.HTTPException):
            return ""
        finally:
            connection.close()

    def fetch_status(self) -> dict:
        return json.loads(self.fetch_text("/v1/status") or "{}")
