"""Open vSwitch daemons with the userspace datapath and the bridge settings of docs/deployment.md, and their hosts."""

import os
import socket
import struct
import threading

from harness.launcher import run_command
from harness.routed_cluster import RoutedCluster, get_openflow_address
from harness.topology import REGIONS, create_topology
from harness.waiting import get_time, require_result

PACKET_MARKER = b"NQTEST"
ETH_P_ALL, SO_RCVBUFFORCE, SOL_PACKET, PACKET_IGNORE_OUTGOING = 3, 33, 263, 23


class Switch:
    """An ovsdb-server and an ovs-vswitchd on a spare node of a RoutedCluster."""

    def __init__(self, cluster, node, dpid):
        self.cluster, self.node = cluster, node
        self.namespace = cluster.network.namespaces[node]
        directory = cluster.directory / f"switch{node}"
        directory.mkdir()
        self._environment = dict.fromkeys(("OVS_RUNDIR", "OVS_LOGDIR", "OVS_DBDIR", "OVS_SYSCONFDIR"), str(directory))
        self.run_command("sh", "-c", "echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6 || true")
        self.run_command("ovsdb-tool", "create", directory / "conf.db")
        self._start_daemon("ovsdb-server", directory / "conf.db", f"--remote=punix:{directory}/db.sock")
        require_result((directory / "db.sock").exists, 10, "the socket of ovsdb-server")
        self.run_vsctl("--no-wait", "init")
        self._start_daemon("ovs-vswitchd", "--disable-system")
        self.run_vsctl("set", "open_vswitch", ".", "other-config:vlan-limit=2")
        self.run_vsctl(
            *"add-br br0 -- set bridge br0 datapath_type=netdev protocols=OpenFlow13 fail_mode=secure".split(),
            "other-config:disable-in-band=true",
            f"other-config:datapath-id={dpid:016x}",
        )

    def _start_daemon(self, program, *arguments):
        command = self.cluster.network.wrap_command(self.node, program, *arguments, "--pidfile")
        self.cluster.start_process(f"{program}{self.node}", command, **self._environment)

    def run_command(self, *arguments):
        command = self.cluster.network.wrap_command(self.node, *arguments)
        return run_command(*command, env=os.environ | self._environment).stdout

    def run_vsctl(self, *arguments):
        return self.run_command("ovs-vsctl", "--timeout=20", *arguments)

    def add_flow(self, flow):
        self.run_command("ovs-ofctl", "-O", "OpenFlow13", "add-flow", "br0", flow)

    def add_port(self, port, *settings):
        self.run_command("ip", "link", "set", "dev", f"port{port}", "up")
        self.run_vsctl(
            "add-port",
            "br0",
            f"port{port}",
            "--",
            "set",
            "interface",
            f"port{port}",
            f"ofport_request={port}",
            *settings,
        )

    def connect_controllers(self):
        self.run_vsctl("set-controller", "br0", *(f"tcp:{get_openflow_address(node)}" for node in self.cluster.nodes))
        for uuid in self.run_vsctl("--bare", "--columns=controller", "list", "bridge", "br0").split():
            self.run_vsctl("set", "controller", uuid, "max_backoff=1000")


class Host:
    """A device on an access port. `received` holds the frames that it got, by sequence number."""

    def __init__(self, switch, port):
        interface = f"host-{switch.node}-{port}"
        run_command(
            *f"ip link add {interface} mtu 1508 type veth peer name port{port} netns {switch.namespace}".split()
        )
        run_command("ip", "link", "set", "dev", interface, "up")
        switch.add_port(port, "mtu_request=1508")
        self.received = {}
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        self._socket.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
        self._socket.bind((interface, ETH_P_ALL))
        threading.Thread(target=self._receive_packets, daemon=True).start()

    def _receive_packets(self):
        while frame := self._socket.recv(2048):
            if (offset := frame.find(PACKET_MARKER)) >= 0:
                self.received[struct.unpack_from("!Q", frame, offset + len(PACKET_MARKER))[0]] = frame

    def send_packet(self, sequence, tags=(), size=64):
        """Sends a UDP packet. Each of `tags` is (TPID, TCI), and `size` counts the frame without them."""
        payload = (PACKET_MARKER + struct.pack("!Q", sequence)).ljust(size - 42, b"\0")
        header = struct.pack("!BBHHHBBH4B4B", 0x45, 0, 28 + len(payload), 0, 0, 64, 17, 0, 192, 0, 2, 1, 10, 0, 0, 1)
        checksum = 0xFFFF - sum(struct.unpack("!10H", header)) % 0xFFFF
        self._socket.send(
            bytes.fromhex("020000000002020000000001")
            + b"".join(struct.pack("!HH", *tag) for tag in tags)
            + b"\x08\x00"
            + header[:10]
            + struct.pack("!H", checksum)
            + header[12:]
            + struct.pack("!HHHH", 5000, 5000, 8 + len(payload), 0)
            + payload
        )


def start_switch_pair(directory):
    """Returns a cluster of three controllers, and its switches a and b, whose ports 1 have a link of 1,000 Mbit/s."""
    cluster = RoutedCluster(directory, 3, spare_nodes=[21, 22], java_options="-Xmx768m")
    cluster.start_controllers()
    switches = Switch(cluster, 21, dpid=1), Switch(cluster, 22, dpid=2)
    switches[0].run_command(*f"ip link add port1 type veth peer name port1 netns {switches[1].namespace}".split())
    for switch in switches:
        switch.add_port(1, "mtu_request=1520", "bfd:enable=true", "bfd:min_tx=300", "bfd:min_rx=300")
    cluster.load_inventory(create_topology(dict.fromkeys("ab", REGIONS[0]), [("a", "b", 1000, 100)]))
    for switch in switches:
        switch.connect_controllers()
    last_problem_time = get_time()

    def is_stable():
        nonlocal last_problem_time
        if cluster.get_status(1).get("problems") != []:
            last_problem_time = get_time()
        return get_time() - last_problem_time > 4  # This covers the first rebalancing.

    require_result(is_stable, 60, "a status without problems for 4 s")
    return cluster, *switches
