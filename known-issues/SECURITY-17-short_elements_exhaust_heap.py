"""Unread gRPC LoadTopology calls with many short elements exhaust the heap of a controller.

One HTTP/2 connection with a stream window of 0 sends requests of 200,000 empty removed_nodes (400 kB), each within all limits.
--control  Each request has one node with an id of 400 kB.
"""
import socket, struct, sys, time, gzip

from deployment import IS_CONTROL, run_scenario


def encode_frame(frame_type, flags, stream_id, payload):
    return len(payload).to_bytes(3, "big") + struct.pack("!BBI", frame_type, flags, stream_id) + payload


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number, payload):
    return bytes([number << 3 | 2]) + encode_varint(len(payload)) + payload


def run_test(deployment):
    deployment.heap = "-Xmx256m"
    deployment.start_cluster([1, 2, 3], with_switches=False)
    request = encode_field(10, encode_field(1, b"a" * 400_000)) if IS_CONTROL else encode_field(10, b"") * 200_000
    is_compressed = "--gzip" in sys.argv
    request = gzip.compress(request) if is_compressed else request
    message = struct.pack("!BI", is_compressed, len(request)) + request
    headers = b"".join(b"\0" + bytes([len(name)]) + name + bytes([len(value)]) + value for name, value in [
        (b":method", b"POST"), (b":scheme", b"http"), (b":authority", b"c1"),
        (b":path", b"/netquorum.v1.InventoryService/LoadTopology"), (b"content-type", b"application/grpc"),
        (b"grpc-encoding", b"gzip" if is_compressed else b"identity")])
    connection = socket.create_connection(("127.0.0.1", 7500))
    connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(4, 0, 0, struct.pack("!HI", 4, 0)))
    connection.recv(65536)
    connection.sendall(encode_frame(4, 1, 0, b""))
    request_count = 0
    try:
        for request_count in range(1, 151):
            stream_id = 2 * request_count - 1
            connection.sendall(encode_frame(1, 4, stream_id, headers) + b"".join(
                encode_frame(0, offset + 16384 >= len(message), stream_id, message[offset:offset + 16384])
                for offset in range(0, len(message), 16384)))
            time.sleep(0.08)
    except OSError as error:
        print("connection:", error)
    time.sleep(2)
    print([line for line in deployment.send_request(1, "GET", "/metrics")[1].get("text", "").splitlines()
           if line.startswith("netquorum_api_call_bytes")])
    exit_code = deployment.processes[1].poll()
    errors = [line for line in deployment.read_log(1).splitlines() if "OutOfMemory" in line][:1]
    return exit_code is not None or bool(errors), "c1 keeps running", f"exit code {exit_code} after {request_count} requests {errors}"


run_scenario(run_test)
