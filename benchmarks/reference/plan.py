"""The hosts and phases of a run, and the step that prepares its directory."""

import dataclasses
import itertools
import json
import pathlib
import re
import secrets
import shutil
import subprocess

LAUNCHER = pathlib.Path(__file__).resolve().parents[2] / "bin" / "netquorum"
SWITCH_FAULTS = ("fail_switch", "fail_switch_and_region")
FAULTS = ("kill_leader", "transfer_leadership", *SWITCH_FAULTS, "partition", "wipe_follower")
FIRST_EMULATOR_PORT = 7600
COORDINATOR_PORT = 7399
# The share of reserves, resizes and releases in the default --mix of bench.
WRITE_SHARE = 0.9
RESERVATIONS_PER_SWITCH = 200_000 / 30_000


class BenchmarkError(Exception):
    """An invalid input or a failed step; the command prints it and exits with 1."""


@dataclasses.dataclass(frozen=True)
class Host:
    """One machine, and how many processes of each kind it runs."""

    address: str
    region: str
    controllers: int = 0
    emulators: int = 0
    load_generators: int = 0

    def __post_init__(self) -> None:
        counts = (self.controllers, self.emulators, self.load_generators)
        if min(counts) < 0 or sum(counts) == 0 or self.controllers > 1:
            raise BenchmarkError(f"host {self.address}: expected at least one process and at most one controller, "
                                 f"but controllers, emulators and load_generators are {counts}")


@dataclasses.dataclass(frozen=True)
class Phase:
    """A period with one offered load. Its fault lasts from fault_at_seconds to fault_until_seconds.

    A partition cuts off the controllers from first_minority_id on, or from the leader on if that is None.
    """

    name: str
    seconds: int
    writes_per_second: float
    fault: str | None = None
    fault_at_seconds: float = 2
    fault_until_seconds: float = 8
    flaps_per_second: int = 0
    profile: bool = False
    first_minority_id: str | None = None
    commands: list[list[str]] = dataclasses.field(default_factory=list)

    def __post_init__(self) -> None:
        if not re.fullmatch(r"[\w-]+", self.name):
            raise BenchmarkError(f"phase name {self.name!r} must consist of letters, digits, '_' and '-'")
        if self.seconds < 2 or self.writes_per_second <= 0:
            raise BenchmarkError(f"phase {self.name}: seconds {self.seconds} must be at least 2, "
                                 f"and writes_per_second {self.writes_per_second} must be positive")
        if self.fault is not None and self.fault not in FAULTS:
            raise BenchmarkError(f"phase {self.name}: fault {self.fault!r} must be one of {', '.join(FAULTS)}")
        if self.fault and not 1 <= self.fault_at_seconds < self.fault_until_seconds <= self.seconds:
            raise BenchmarkError(f"phase {self.name}: expected 1 <= fault_at_seconds {self.fault_at_seconds} < "
                                 f"fault_until_seconds {self.fault_until_seconds} <= seconds {self.seconds}")


@dataclasses.dataclass(frozen=True)
class Plan:
    """Everything that a host needs to know. All hosts derive the same process ids and times from it."""

    hosts: list[Host]
    phases: list[Phase]
    switch_count: int
    reservation_count: int
    seed: int
    secret: str
    rule_changes_per_second: int = 0
    bench_options: list[str] = dataclasses.field(default_factory=list)

    def __post_init__(self) -> None:
        for label, names in [("host address", [host.address for host in self.hosts]),
                             ("phase name", [phase.name for phase in self.phases])]:
            if not names or len(set(names)) < len(names):
                raise BenchmarkError(f"expected at least one {label} and no duplicate, but got {names}")
        if not (self.controllers and self.emulators and self.load_generators):
            raise BenchmarkError("the hosts must have at least one controller, one emulator and one load generator")
        for host in self.hosts:
            if host.region not in self.regions:
                raise BenchmarkError(f"host {host.address}: region {host.region!r} has no controller")
        for phase in self.phases:
            if phase.first_minority_id not in (None, *self.controllers):
                raise BenchmarkError(f"phase {phase.name}: first_minority_id {phase.first_minority_id!r} "
                                     f"must be one of c1 to c{len(self.controllers)}")

    def _assign_ids(self, prefix: str, kind: str) -> dict[str, Host]:
        hosts = [host for host in self.hosts for _ in range(getattr(host, kind))]
        return {f"{prefix}{number}": host for number, host in enumerate(hosts, 1)}

    @property
    def controllers(self) -> dict[str, Host]:
        return self._assign_ids("c", "controllers")

    @property
    def emulators(self) -> dict[str, Host]:
        return self._assign_ids("e", "emulators")

    @property
    def load_generators(self) -> dict[str, Host]:
        return self._assign_ids("g", "load_generators")

    @property
    def regions(self) -> set[str]:
        return {host.region for host in self.controllers.values()}

    @property
    def coordinator(self) -> Host:
        return self.load_generators["g1"]

    def get_schedule(self) -> list[tuple[int, Phase]]:
        """Returns each phase with its start, in seconds from the start of the first."""
        return list(zip(itertools.accumulate((phase.seconds for phase in self.phases), initial=0), self.phases))

    def select_region(self, leader_id: str) -> list[str]:
        """Returns the controllers of the leader's region."""
        return [controller_id for controller_id, host in self.controllers.items()
                if host.region == self.controllers[leader_id].region]

    def select_follower(self, leader_id: str) -> str:
        """Returns the controller that is half the list away from the leader."""
        ids = list(self.controllers)
        return ids[ids.index(leader_id) - len(ids) // 2]

    def select_minority(self, first_id: str) -> list[str]:
        """Returns the controllers that a partition cuts off: 5/12 of all, from `first_id` on."""
        ids = list(self.controllers)
        return [ids[(ids.index(first_id) + offset) % len(ids)] for offset in range(max(1, len(ids) * 5 // 12))]


def read_json(path: pathlib.Path):
    try:
        return json.loads(path.read_text())
    except (OSError, ValueError) as error:
        raise BenchmarkError(f"{path}: {error}") from error


def write_json(path: pathlib.Path, value: object) -> None:
    path.write_text(json.dumps(value, indent=1) + "\n")


def read_records(path: pathlib.Path, record_type: type) -> list:
    try:
        return [record_type(**fields) for fields in read_json(path)]
    except TypeError as error:
        raise BenchmarkError(f"{path}: {error}") from error


def read_plan(directory: pathlib.Path) -> Plan:
    fields = read_json(directory / "plan.json")
    return Plan(**fields | {"hosts": [Host(**host) for host in fields["hosts"]],
                            "phases": [Phase(**phase) for phase in fields["phases"]]})


def run_netquorum(*arguments: object) -> None:
    result = subprocess.run([LAUNCHER, *map(str, arguments)], capture_output=True, text=True, timeout=600)
    if result.returncode != 0:
        raise BenchmarkError(f"netquorum {arguments[0]} exited with {result.returncode}: {result.stderr.strip()}")


def prepare_directory(directory: pathlib.Path, hosts: list[Host], phases: list[Phase],
                      switch_count: int, reservation_count: int | None, shape: str, seed: int,
                      rule_changes_per_second: int, bench_options: list[str]) -> None:
    """Writes the plan, the topology, the credentials and cluster.json to the new `directory`."""
    if reservation_count is None:
        reservation_count = round(switch_count * RESERVATIONS_PER_SWITCH)
    plan = Plan(hosts, phases, switch_count, reservation_count, seed, secrets.token_hex(16), rule_changes_per_second, bench_options)
    directory.mkdir(mode=0o700, parents=True)
    run_netquorum("topology", "generate", directory / "network.json", "--switches", switch_count,
                  "--shape", shape, "--seed", seed, "--regions", len(plan.regions))
    topology_regions = {node["region"] for node in read_json(directory / "network.json")["nodes"]}
    emulator_regions = {host.region for host in plan.emulators.values()}
    if emulator_regions != topology_regions:
        shutil.rmtree(directory)
        raise BenchmarkError(f"the emulators are in the regions {sorted(emulator_regions)}, "
                             f"but the generated topology has {sorted(topology_regions)}")
    write_json(directory / "controllers.json",
               {"controllers": [{"host": host.address, "region": host.region} for host in plan.controllers.values()]})
    run_netquorum("init", directory / "controllers.json", "--directory", directory)
    run_netquorum("switch-certificate", "issue", directory / "switch", "--any-dpid", "--directory", directory)
    # The directory is copied to every host, and none needs the signing keys.
    shutil.rmtree(directory / "authority")
    write_json(directory / "cluster.json", {
        "controllers": [{"id": member["id"], "region": member["region"],
                         "api_url": f"https://{member['host']}:{member['api_port']}",
                         "openflow_address": f"{member['host']}:{member['openflow_port']}"}
                        for member in read_json(directory / "c1" / "config.json")["members"]],
        "emulators": [{"id": emulator_id, "region": host.region, "control_address": f"{host.address}:{port}"}
                      for port, (emulator_id, host) in enumerate(plan.emulators.items(), FIRST_EMULATOR_PORT)],
        "topology_file": "network.json",
        "authority_file": "client/authority.pem",
        "token_file": "client/operator.token",
        "switch_directory": "switch",
    })
    write_json(directory / "plan.json", dataclasses.asdict(plan))
