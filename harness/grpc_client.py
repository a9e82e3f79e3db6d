"""Calls the gRPC API through grpcio, and returns replies in the form of the HTTP/JSON API."""

import os
import pathlib
import tempfile
import threading
import urllib.parse

# The fork handlers of grpcio would run for every command that the harness starts.
os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"
# grpcio would log each HTTP error page that races with the deadline of a watch.
os.environ.setdefault("GRPC_VERBOSITY", "NONE")

import grpc
from google.protobuf import descriptor_pb2, json_format, message_factory
from grpc_tools import protoc

from harness.launcher import CHECKOUT
from harness.waiting import get_time

SCHEMA_DIRECTORIES = [CHECKOUT / "api/src/main/protobuf", CHECKOUT / "emulator/src/main/protobuf"]
# A service without a package is in netquorum.v1.
METHODS = {
    "reserve": "ReservationService/Reserve",
    "resize": "ReservationService/Resize",
    "release": "ReservationService/Release",
    "get": "ReservationService/GetReservation",
    "page": "ReservationService/ListReservations",
    "links": "InventoryService/ListLinks",
    "owner": "OwnershipService/GetOwner",
    "topology": "ViewService/GetTopology",
    "load": "ViewService/GetLoad",
    "drain": "ClusterService/Drain",
    "watch_reservations": "ReservationService/WatchReservations",
    "watch_owners": "OwnershipService/WatchOwners",
    "watch_topology": "ViewService/WatchTopology",
    "start_flap_storm": "netquorum.emulator.EmulatorService/StartFlapStorm",
}
CHANNEL_OPTIONS = [
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 200),
]


def compile_schema():
    """Returns {full message name: class}."""
    with tempfile.NamedTemporaryFile() as output:
        files = [str(file) for directory in SCHEMA_DIRECTORIES for file in directory.rglob("*.proto")]
        includes = [f"-I{directory}" for directory in SCHEMA_DIRECTORIES]
        if protoc.main(["protoc", *includes, "--include_imports", f"-o{output.name}", *files]):
            raise RuntimeError(f"protoc failed on {files}")
        return message_factory.GetMessages(descriptor_pb2.FileDescriptorSet.FromString(output.read()).file)


def convert_message(message):
    """Unlike json_format, returns 64-bit integers as numbers."""

    def convert_value(field, value):
        if field.enum_type:
            return field.enum_type.values_by_number[value].name
        return convert_message(value) if field.message_type else value

    return {
        field.name: [convert_value(field, each) for each in getattr(message, field.name)]
        if field.label == field.LABEL_REPEATED
        else convert_value(field, getattr(message, field.name))
        for field in message.DESCRIPTOR.fields
        if field.label == field.LABEL_REPEATED or not field.message_type or message.HasField(field.name)
    }


class GrpcClient:
    def __init__(self, token=None, authority=None):
        self._classes = compile_schema()
        self._token = token
        self._credentials = grpc.ssl_channel_credentials(authority and pathlib.Path(authority).read_bytes())
        self._channels = {}
        self._connection_times = {}
        self._channel_lock = threading.Lock()

    @staticmethod
    def has_method(op):
        return op in METHODS

    def call_method(self, op, url, request, timeout_seconds, token=None):
        """Returns the fields `outcome`, `status` and `reply` of an event, and those of a missing reply."""
        return self._await_result(
            lambda: self._start_call(self._get_channel(url).unary_unary, op, request, timeout_seconds, token),
            url,
            timeout_seconds,
            get_time(),
            self._connection_times.get(url, 0),
        )

    def start_method(self, op, url, request, timeout_seconds):
        """Starts a call. Returns a function that waits for it, and has the result of call_method."""
        start, connection_time = get_time(), self._connection_times.get(url, 0)
        future = self._start_call(
            lambda *arguments: self._get_channel(url).unary_unary(*arguments).future, op, request, timeout_seconds
        )
        return lambda: self._await_result(future.result, url, timeout_seconds, start, connection_time)

    def _await_result(self, get_reply, url, timeout_seconds, start, connection_time):
        try:
            reply = get_reply()
            self._connection_times[url] = start
            return {"outcome": "OK", "status": "OK", "reply": convert_message(reply)}
        except grpc.RpcError as error:
            reply = {"message": error.details()}
            if reason := dict(error.trailing_metadata() or ()).get("netquorum-reason"):
                self._connection_times[url] = start
                return {"outcome": reason, "status": error.code().name, "reply": reply}
            is_unsent = error.details().startswith("failed to connect to all addresses")
            # The server also ends a call at its deadline, which can give another status code.
            timed_out = error.code() == grpc.StatusCode.DEADLINE_EXCEEDED or get_time() - start > 0.9 * timeout_seconds
            return {
                "outcome": "NOT_SENT" if is_unsent else "NO_REPLY",
                "status": 0,
                "reply": reply,
                "timed_out": timed_out,
                "connection_time": connection_time,
            }

    def read_stream(self, op, url, request, timeout_seconds, convert=convert_message):
        """Yields the messages of a watch until it fails or times out."""
        try:
            for message in self._start_call(self._get_channel(url).unary_stream, op, request, timeout_seconds):
                yield convert(message)
        except grpc.RpcError:
            return

    def _get_channel(self, url):
        with self._channel_lock:
            if url not in self._channels:
                self._channels[url] = self._open_channel(urllib.parse.urlsplit(url))
            return self._channels[url]

    def _open_channel(self, address):
        channel = (
            grpc.secure_channel(address.netloc, self._credentials, CHANNEL_OPTIONS)
            if address.scheme == "https"
            else grpc.insecure_channel(address.netloc, CHANNEL_OPTIONS)
        )
        # grpcio polls sockets only for a waiting thread. After a restart of all controllers every call
        # fails at once, so without this subscription no channel would complete its reconnection.
        channel.subscribe(lambda _: None, try_to_connect=True)
        return channel

    def _start_call(self, create_stub, op, request, timeout_seconds, token=None):
        pool = self._classes["netquorum.v1.Reservation"].DESCRIPTOR.file.pool
        service, name = METHODS[op].split("/")
        service = service if "." in service else f"netquorum.v1.{service}"
        method = pool.FindServiceByName(service).methods_by_name[name]
        message = json_format.ParseDict(request, self._classes[method.input_type.full_name]())
        stub = create_stub(f"/{service}/{name}", None, self._classes[method.output_type.full_name].FromString)
        token = token or self._token
        return stub(
            message.SerializeToString(),
            timeout=timeout_seconds,
            metadata=[("authorization", f"Bearer {token}")] if token else [],
        )
