"""Shared code of the scripts: a local cluster in a private network namespace.

Run a script with a checkout as its working directory. Exit status: 1 if the bug shows, 0 if the
system behaves, 2 if the set-up failed. --control leaves the trigger out.
"""

import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

CHECKOUT = Path.cwd()
LAUNCHER = str(CHECKOUT / "bin/netquorum")
IS_CONTROL = "--control" in sys.argv
_clusters = []


class SetupError(Exception):
    pass


def run_cli(*arguments, environment=None, timeout_seconds=170, launcher=None):
    return subprocess.run([launcher or LAUNCHER, *arguments], capture_output=True, text=True, errors="replace",
                          env={**os.environ, **(environment or {})}, timeout=timeout_seconds)


def wait_until(predicate, description, timeout_seconds=30):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        try:
            if predicate():
                return
        except OSError:
            pass
        time.sleep(0.1)
    raise SetupError(f"timeout after {timeout_seconds} s: {description}")


def create_ring(switch_count=4, capacity_mbps=100_000):
    """Returns a ring s0, s1, ...; port 1 of each switch leads to port 2 of the next."""
    return {
        "nodes": [{"id": f"s{index}", "dpid": index + 1, "region": "denver"} for index in range(switch_count)],
        "links": [{"source": f"s{index}", "target": f"s{(index + 1) % switch_count}", "source_port": 1,
                   "target_port": 2, "capacity_mbps": capacity_mbps, "delay_us": 100}
                  for index in range(switch_count)]}


class Cluster:
    def __init__(self, directory, topology, controller_count=3, uses_tls=False, heap="384m"):
        self.directory = Path(directory)
        topology_file = self.directory.with_suffix(".json")
        topology_file.write_text(json.dumps(topology))
        _clusters.append(self)
        self.run_command("local", "up", "--topology", str(topology_file), "--controllers", str(controller_count),
                         *(["--tls"] if uses_tls else []), environment={"NETQUORUM_JAVA_OPTIONS": f"-Xmx{heap}"})
        description = self.read_description()
        self.urls = {each["id"]: each["api_url"] for each in description["controllers"]}
        self.authority_file = self.token = self._tls_context = None
        if uses_tls:
            self.authority_file = str(self.directory / description["authority_file"])
            self.token = (self.directory / description["token_file"]).read_text().strip()
            self._tls_context = ssl.create_default_context(cafile=self.authority_file)

    def read_description(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def get_pid(self, controller_id):
        controller = next(each for each in self.read_description()["controllers"] if each["id"] == controller_id)
        return controller["process"]["pid"] if "process" in controller else controller["pid"]

    def run_command(self, *arguments, environment=None):
        """Runs a command that must succeed, and returns its stdout."""
        result = run_cli(*arguments, environment={"NETQUORUM_DIRECTORY": str(self.directory), **(environment or {})})
        if result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def send_request(self, controller_id, method, path, body=None, timeout_seconds=10):
        """Returns the HTTP status and the decoded body."""
        request = urllib.request.Request(
            self.urls[controller_id] + path, method=method, data=body and json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {self.token}"} if self.token else {})
        try:
            with urllib.request.urlopen(request, timeout=timeout_seconds, context=self._tls_context) as response:
                return response.status, json.load(response)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)

    def get_leader(self):
        return self.send_request("c1", "GET", "/v1/status")[1]["leader"]

    def get_followers(self):
        leader = self.get_leader()
        return [each for each in self.urls if each != leader]

    def stop(self):
        run_cli("local", "down", "--directory", str(self.directory))


def create_java_command(directory, source, *arguments):
    """Returns the command that runs the single-file program `source` with the checkout's jars."""
    source_file = Path(directory) / "Program.java"
    source_file.write_text("import org.netquorum.api.*;\nimport org.netquorum.client.*;\n" + source)
    java_home = subprocess.run(
        ["bash", "-c", 'fail() { exit 1; }; source bin/find-jdk.sh; echo "$JAVA_HOME"'],
        capture_output=True, text=True, check=True).stdout.strip()
    return [f"{java_home}/bin/java", "-Xmx512m", "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow", "-cp", f"{CHECKOUT}/build/lib/*", str(source_file),
            *map(str, arguments)]


def run_java(directory, source, *arguments, timeout_seconds=150):
    """Runs `source`, echoes its output, and returns the JSON object of its line "RESULT {...}"."""
    result = subprocess.run(create_java_command(directory, source, *arguments), capture_output=True, text=True,
                            timeout=timeout_seconds)
    lines = result.stdout.splitlines()
    print("\n".join(line for line in lines if not line.startswith("RESULT ")))
    for line in lines:
        if line.startswith("RESULT "):
            return json.loads(line[len("RESULT "):])
    raise SetupError(f"the Java program printed no result: {result.stderr}")


def handle_termination(*_):
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # A second signal must not interrupt the cleanup.
    sys.exit(2)


def run_script(test):
    """Calls test(directory), which returns (shows_bug, expected, got), and exits."""
    if "HARNESS_IN_NAMESPACE" not in os.environ:
        if run_cli("--version", timeout_seconds=900).returncode != 0:
            print("set-up failed: bin/netquorum --version failed")
            sys.exit(2)
        environment = {name: value for name, value in os.environ.items()
                       if not name.startswith("NETQUORUM_") and not name.lower().endswith("_proxy")}
        os.execvpe("unshare", ["unshare", "-n" if os.geteuid() == 0 else "-rn", sys.executable, "-B", *sys.argv],
                   {**environment, "HARNESS_IN_NAMESPACE": "1"})
    signal.signal(signal.SIGTERM, handle_termination)
    directory = Path(tempfile.mkdtemp(prefix="netquorum-clients-"))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        shows_bug, expected, got = test(directory)
        exit_status, summary = int(shows_bug), f"expected: {expected}; got: {got}"
    except Exception as error:
        traceback.print_exc()
        exit_status, summary = 2, f"set-up failed: {error}"
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        for cluster in _clusters:
            cluster.stop()
        shutil.rmtree(directory, ignore_errors=True)
    print(summary)
    sys.exit(exit_status)
