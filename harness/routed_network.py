"""Network namespaces that router.c connects. Needs root, a C compiler, and a network namespace of its own."""

import concurrent.futures
import ctypes
import fcntl
import itertools
import mmap
import os
import pathlib
import struct
import subprocess

from harness.launcher import run_command

NODE_LIMIT = 32
CLIENT_NODE = 31  # The namespace of this process, with the clients and the switch emulator.
SERVICES = PEER, API, OPENFLOW = range(3)
CLONE_NEWNET, TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x40000000, 0x400454CA, 0x0001, 0x1000


class Rule(ctypes.Structure):
    _fields_ = [("is_dropped", ctypes.c_int32), ("delay_us", ctypes.c_int32)]


def get_address(node):
    return f"10.9.0.{node}"


def create_tun_device(node):
    """Returns the descriptor of the node's device, and the path of its namespace. Moves the calling thread there."""
    if node != CLIENT_NODE and ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), f"unshare failed for node {node}")
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"tun0", IFF_TUN | IFF_NO_PI))
    run_command(
        "ip",
        "-batch",
        "-",
        input=(
            f"link set lo up\naddr add {get_address(node)}/24 dev tun0\nlink set tun0 mtu 32000 txqueuelen 10000 up\n"
        ),
    )
    return descriptor, f"/proc/{os.getpid()}/fd/{os.open('/proc/thread-self/ns/net', os.O_RDONLY)}"


class RoutedNetwork:
    """`namespaces` holds the path of each node's network namespace."""

    def __init__(self, directory, nodes):
        descriptors, self.namespaces = {}, {}
        for node in (CLIENT_NODE, *nodes):
            with concurrent.futures.ThreadPoolExecutor(1) as executor:
                descriptors[node], self.namespaces[node] = executor.submit(create_tun_device, node).result()
        table_type = Rule * len(SERVICES) * NODE_LIMIT * NODE_LIMIT
        with open(directory / "rules", "w+b") as file:
            file.truncate(ctypes.sizeof(table_type))
            self._rules = table_type.from_buffer(mmap.mmap(file.fileno(), 0))
        run_command("cc", "-O2", "-o", directory / "router", pathlib.Path(__file__).with_name("router.c"))
        self.router = subprocess.Popen(
            [directory / "router", directory / "rules", *(f"{node}:{each}" for node, each in descriptors.items())],
            pass_fds=descriptors.values(),
            start_new_session=True,
        )

    def wrap_command(self, node, *arguments):
        """Returns the command that runs `arguments` in the node's namespace."""
        return ["nsenter", f"--net={self.namespaces[node]}", *map(str, arguments)]

    def _list_rules(self, sources, targets, services):
        """Returns the rules of both directions."""
        return [
            rule
            for source, target, service in itertools.product(sources, targets, services)
            for rule in (self._rules[source][target][service], self._rules[target][source][service])
        ]

    def set_round_trip(self, sources, targets, round_trip_ms, services=SERVICES):
        for rule in self._list_rules(sources, targets, services):
            rule.delay_us = int(500 * round_trip_ms)

    def drop_peer_packets(self, sources, targets):
        self.drop_packets(sources, targets, PEER)

    def drop_packets(self, sources, targets, service):
        for rule in self._list_rules(sources, targets, [service]):
            rule.is_dropped = True

    def heal_partitions(self):
        for rule in self._list_rules(self.namespaces, self.namespaces, SERVICES):
            rule.is_dropped = False
