"""Minimal OpenFlow 1.3 switches that record which controller commands them under which epoch."""

import struct
import threading
import time

from harness.waiting import get_time

(
    HELLO,
    ERROR,
    ECHO_REQUEST,
    FEATURES_REQUEST,
    FLOW_MOD,
    MULTIPART_REQUEST,
    BARRIER_REQUEST,
    ROLE_REQUEST,
    METER_MOD,
) = 0, 1, 2, 5, 14, 18, 20, 24, 29
NO_CHANGE, EQUAL, MASTER, SLAVE = range(4)
DESCRIPTION, AGGREGATE_STATISTICS, PORT_STATISTICS, PORT_DESCRIPTIONS = 0, 2, 4, 13
MULTIPART_BODIES = {
    DESCRIPTION: bytes(1056),
    AGGREGATE_STATISTICS: bytes(24),
    PORT_STATISTICS: struct.pack("!I108x", 1),
    PORT_DESCRIPTIONS: struct.pack("!I60x", 1),
}
STALE_GENERATION, IS_SLAVE = (11, 0), (1, 10)
PREFIX = "recording-"


class RecordingSwitch:
    """Has one port and reports an empty table, so each new owner writes all rules again.

    As in Open vSwitch, a new connection may write, an equal generation is accepted, and a restart
    forgets the generation. A demoted master is not notified.
    """

    def __init__(self, dpid, recorder):
        self.dpid = dpid
        self.recorder = recorder
        self.lock = threading.Lock()
        self.roles = {}  # Connection -> (role, epoch).
        self.generation = None
        self.newest_epoch = 0
        self.last_message_time = get_time()

    def pause(self, seconds):
        """Answers nothing for `seconds`, and records the interval since the last handled message."""
        with self.lock:
            time.sleep(seconds)
            self.recorder.record_event("switch_pause", start=self.last_message_time, switch=f"{PREFIX}{self.dpid}")

    def restart(self):
        with self.lock:
            self.roles.clear()
            self.generation = None

    def serve_controller(self, cluster, controller, stopped):
        while not stopped.wait(0.2):
            try:
                with cluster.connect_switch(controller) as connection:
                    self.serve_connection(connection, controller)
            except OSError:
                continue  # The controller is down.

    def serve_connection(self, connection, controller):
        with self.lock:
            self.roles[connection] = EQUAL, None
        connection.sendall(struct.pack("!BBHI", 4, HELLO, 8, 0))
        with connection.makefile("rb") as stream:
            while len(header := stream.read(8)) == 8:
                _, kind, length, xid = struct.unpack("!BBHI", header)
                body = stream.read(length - 8)
                with self.lock:
                    if connection not in self.roles or len(body) < length - 8:
                        return
                    reply = self.handle_message(connection, controller, kind, body)
                if reply is not None:
                    is_error = isinstance(reply, tuple)
                    reply = struct.pack("!HH", *reply) + header + body[:56] if is_error else reply
                    connection.sendall(
                        struct.pack("!BBHI", 4, ERROR if is_error else kind + 1, 8 + len(reply), xid) + reply
                    )

    def handle_message(self, connection, controller, kind, body):
        """Returns the body of the reply, an error (type, code), or None."""
        role, epoch = self.roles[connection]
        self.last_message_time = get_time()
        if kind in (ECHO_REQUEST, BARRIER_REQUEST):
            return body
        if kind == FEATURES_REQUEST:
            return struct.pack("!QIBB2xII", self.dpid, 0, 1, 0, 7, 0)
        if kind == MULTIPART_REQUEST:
            (subtype,) = struct.unpack_from("!H", body)
            return struct.pack("!H6x", subtype) + MULTIPART_BODIES.get(subtype, b"")
        if kind == ROLE_REQUEST:
            return self.change_role(connection, controller, *struct.unpack("!I4xQ", body))
        if kind in (FLOW_MOD, METER_MOD):
            self.recorder.record_event(
                "command",
                outcome="REJECTED" if role == SLAVE else "OK",
                dpid=self.dpid,
                controller=controller["id"],
                epoch=epoch,
                newest_epoch=self.newest_epoch,
            )
            return IS_SLAVE if role == SLAVE else None
        return None

    def change_role(self, connection, controller, role, generation):
        if role in (MASTER, SLAVE):
            if self.generation is not None and (generation - self.generation) % 2**64 >= 2**63:
                return STALE_GENERATION
            self.generation = generation
        if role == MASTER:
            self.roles = {key: (SLAVE, None) if value[0] == MASTER else value for key, value in self.roles.items()}
            self.newest_epoch = max(self.newest_epoch, generation)
            self.recorder.record_event(
                "master",
                url=controller["api_url"],
                reply={"switch": f"{PREFIX}{self.dpid}", "controller": controller["id"], "epoch": generation},
            )
        if role != NO_CHANGE:
            self.roles[connection] = role, generation if role == MASTER else None
        return struct.pack(
            "!I4xQ", self.roles[connection][0], 2**64 - 1 if self.generation is None else self.generation
        )
