#!/usr/bin/env python3
"""Reserves a path, prints it, resizes it and releases it, with gRPC.

    python3 examples/reserve_path.py URL SOURCE DESTINATION

Needs grpcio and grpcio-tools (Debian: python3-grpcio and python3-grpc-tools). A cluster with TLS
also needs the environment variables NETQUORUM_AUTHORITY and NETQUORUM_TOKEN_FILE.
"""

import importlib
import os
import sys
import tempfile
from pathlib import Path
from urllib.parse import urlsplit

import grpc
from grpc_tools import protoc

TIMEOUT_SECONDS = 10
CHANNEL_OPTIONS = [
    # The default of 4 MiB is less than the topology or inventory of a large network.
    ("grpc.max_receive_message_length", 256 << 20),
    # By default, a channel stays with one address of its host name, even if that controller is paused.
    ("grpc.lb_policy_name", "round_robin"),
    ("grpc.keepalive_time_ms", 2000),
    ("grpc.keepalive_timeout_ms", 2000),
    ("grpc.keepalive_permit_without_calls", 1),
    ("grpc.http2.max_pings_without_data", 0),
]


def compile_schema():
    """Returns the message and stub modules of reservations and of fences. An application would generate them at build time."""
    home = Path(__file__).resolve().parent.parent
    schema = home / ("api/src/main/protobuf" if (home / "pom.xml").exists() else "protobuf")
    with tempfile.TemporaryDirectory() as output_directory:
        protoc.main(["protoc", f"-I{schema}", f"--python_out={output_directory}",
                     f"--grpc_python_out={output_directory}", *map(str, schema.glob("netquorum/v1/*.proto"))])
        sys.path.insert(0, output_directory)
        return [importlib.import_module(f"netquorum.v1.{name}")
                for name in ("reservation_pb2", "reservation_pb2_grpc", "call_pb2", "call_pb2_grpc")]


def open_channel(url):
    address = urlsplit(url)
    if address.scheme == "http":
        return grpc.insecure_channel(address.netloc, CHANNEL_OPTIONS)
    return grpc.secure_channel(address.netloc, grpc.composite_channel_credentials(
        grpc.ssl_channel_credentials(Path(os.environ["NETQUORUM_AUTHORITY"]).read_bytes()),
        grpc.access_token_call_credentials(
            Path(os.environ["NETQUORUM_TOKEN_FILE"]).read_text().strip())), CHANNEL_OPTIONS)


def main(url, source, destination):
    messages, stubs, call_messages, call_stubs = compile_schema()
    reservation_id = "python-example"
    with open_channel(url) as channel:
        service = stubs.ReservationServiceStub(channel)
        fence_service = call_stubs.CallServiceStub(channel)

        def send_write(method, request):
            """The fence keeps a delayed write from undoing a later one. On STALE_FENCE, call this again."""
            fence = fence_service.GetFence(call_messages.GetFenceRequest(), TIMEOUT_SECONDS).fence
            return method(request, TIMEOUT_SECONDS, metadata=[("netquorum-fence", fence)])

        reservation = send_write(service.Reserve, messages.ReserveRequest(
            id=reservation_id, source=source, destination=destination, bandwidth_mbps=100, max_delay_us=100_000))
        switches = " -> ".join(hop.switch for hop in reservation.path)
        print(f"{messages.ReservationState.Name(reservation.state)}: {switches}")

        try:
            reservation = send_write(service.Resize, messages.ResizeRequest(id=reservation_id, bandwidth_mbps=200))
            print(f"resized to {reservation.bandwidth_mbps} Mbit/s")
        finally:
            send_write(service.Release, messages.ReleaseRequest(id=reservation_id))
            print(f"released {reservation_id}")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    try:
        main(*sys.argv[1:])
    except grpc.RpcError as error:
        # A failure without a reason, such as a timeout, may have taken effect.
        reason = dict(error.trailing_metadata() or ()).get("netquorum-reason", "OUTCOME_UNKNOWN")
        sys.exit(f"{reason}: {error.details()}")
