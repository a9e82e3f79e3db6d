"""Shared code: a local cluster in a private network namespace, and an HTTP client."""

import http.client
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

LAUNCHER = str(pathlib.Path("bin/netquorum").resolve())
IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    pass


def create_topology(links, regions=None):
    """Each link is (source, source_port, target, target_port, capacity_mbps, delay_us)."""
    names = sorted({link[0] for link in links} | {link[2] for link in links})
    keys = ("source", "source_port", "target", "target_port", "capacity_mbps", "delay_us")
    return {"nodes": [{"id": name, "dpid": index + 1, "region": (regions or {}).get(name, "r0")}
                      for index, name in enumerate(names)],
            "links": [dict(zip(keys, link)) for link in links]}


def wait_until(predicate, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        result = predicate()
        if result:
            return result
        time.sleep(0.05)
    raise SetupError(f"timeout after {timeout_seconds} s: {description}")


class Connection:
    """One HTTP/1.1 connection. Status 0 means a timeout or a connection error; the socket is then closed."""

    def __init__(self, url, timeout_seconds=8):
        self.connection = http.client.HTTPConnection(url.split("//")[1], timeout=timeout_seconds)

    def send_request(self, method, path, body=None):
        try:
            self.connection.request(method, path, None if body is None else json.dumps(body))
            response = self.connection.getresponse()
            data = response.read()
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return 0, {"reason": type(error).__name__}
        try:
            return response.status, json.loads(data)
        except ValueError:
            return response.status, {"text": data.decode(errors="replace")}

    def close(self):
        self.connection.close()


class Cluster:
    def __init__(self, root):
        self.root = pathlib.Path(root)
        self.directory = self.root / "cluster"
        self.environment = {"NETQUORUM_JAVA_OPTIONS": "-Xmx512m", **os.environ,
                            "NETQUORUM_DIRECTORY": str(self.directory)}

    def run_command(self, *arguments, check=True):
        result = subprocess.run([LAUNCHER, *map(str, arguments)], env=self.environment,
                                capture_output=True, text=True, timeout=300, check=False)
        if check and result.returncode:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def write_json(self, name, value):
        file = self.root / name
        file.write_text(json.dumps(value))
        return file

    def start_controllers(self, topology, controller_count=3, wan=None):
        options = ["--wan", self.write_json("wan.json", wan)] if wan else []
        self.run_command("local", "up", "--topology", self.write_json("topology.json", topology),
                         "--controllers", controller_count, *options)

    def stop_controllers(self):
        self.run_command("local", "down", check=False)

    def get_controllers(self):
        return {entry["id"]: entry for entry in json.loads((self.directory / "cluster.json").read_text())["controllers"]}

    def open_connection(self, controller_id, timeout_seconds=8):
        return Connection(self.get_controllers()[controller_id]["api_url"], timeout_seconds)

    def send_request(self, controller_id, method, path, body=None, timeout_seconds=8):
        connection = self.open_connection(controller_id, timeout_seconds)
        try:
            return connection.send_request(method, path, body)
        finally:
            connection.close()

    def require_success(self, controller_id, method, path, body=None):
        """Repeats the request after errors that have no effect, for at most 20 s."""
        deadline = time.monotonic() + 20
        while True:
            status, reply = self.send_request(controller_id, method, path, body)
            if status == 200:
                return reply
            if status not in (429, 503) or time.monotonic() > deadline:
                raise SetupError(f"{method} {path} on {controller_id} returned {status} {reply}")
            time.sleep(0.1)

    def get_leader(self, controller_id="c1"):
        return wait_until(lambda: self.send_request(controller_id, "GET", "/v1/status")[1].get("leader"), 20, "a leader")

    def wait_for_leader_outside(self, region):
        """Any controller can win the first election; the policy then moves the leader out of a distant `region`."""
        def find_leader():
            leader = self.get_leader()
            return self.get_controllers()[leader]["region"] != region and leader

        return wait_until(find_leader, 60, f"a leader outside region {region}")

    def get_followers(self):
        leader = self.get_leader()
        return [controller_id for controller_id in self.get_controllers() if controller_id != leader]

    def pause_controller(self, controller_id):
        os.kill(self.get_controllers()[controller_id]["pid"], signal.SIGSTOP)

    def resume_controller(self, controller_id):
        os.kill(self.get_controllers()[controller_id]["pid"], signal.SIGCONT)


def run_scenario(scenario):
    """`scenario(cluster)` returns (has_bug, summary). Exits with 1 for the bug, 0 without it, 2 for a set-up error."""
    if os.environ.get("HARNESS_NAMESPACE") != "1":
        os.execvpe("unshare", ["unshare", "-n" if os.getuid() == 0 else "-rn", sys.executable, *sys.argv],
                   {**os.environ, "HARNESS_NAMESPACE": "1", "PYTHONDONTWRITEBYTECODE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(tempfile.mkdtemp(prefix="netquorum-"))
    try:
        has_bug, summary = scenario(cluster)
        exit_code = int(has_bug)
    except Exception as error:
        traceback.print_exc()
        exit_code, summary = 2, f"set-up failed: {error}"
    finally:
        cluster.stop_controllers()
        shutil.rmtree(cluster.root, ignore_errors=True)
    print(summary, flush=True)
    sys.exit(exit_code)
