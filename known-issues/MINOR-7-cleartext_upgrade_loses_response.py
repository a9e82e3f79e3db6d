"""The JDK's HttpClient loses the first response after its cleartext upgrade to HTTP/2.

Six threads request /metrics for 20 s, each time with a new default client. A packet capture shows
whether the server sent a complete response to each failed request. With --control the JDK client uses HTTP/1.1.
"""

import asyncio
import collections
import re
import socket
import struct
import threading

import routed_cluster as harness

JAVA_SOURCE = """
import java.net.http.*;

void main(String[] arguments) throws Exception {
  Map<String, Integer> counts = new ConcurrentHashMap<>();
  long deadlineNanos = System.nanoTime() + 20_000_000_000L;
  try (ExecutorService pool = Executors.newFixedThreadPool(6)) {
    for (int index = 0; index < 6; index++) {
      pool.execute(() -> {
        while (System.nanoTime() < deadlineNanos) {
          HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.valueOf(arguments[1])).build();
          String outcome = "OK";
          long number = System.nanoTime();
          try {
            client.sendAsync(HttpRequest.newBuilder(URI.create(arguments[0] + "?n=" + number)).build(),
                HttpResponse.BodyHandlers.ofString())
                .get(5, TimeUnit.SECONDS);
          } catch (Exception failure) {
            outcome = "FAILED " + failure.toString().replaceAll("[0-9]+", "N");
            IO.println(number);
          }
          client.shutdownNow();
          counts.merge(outcome, 1, Integer::sum);
        }
      });
    }
  }
  IO.println(counts);
}
"""


def capture_packets(segments_by_number):
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
    capture.setsockopt(socket.SOL_SOCKET, 33, 256 << 20)  # SO_RCVBUFFORCE
    capture.bind(("tun0", 3))
    segments_by_port = {}
    while packet := capture.recv(65536):
        if packet[0] == 0x45 and packet[9] == socket.IPPROTO_TCP and (payload := packet[20 + 4 * (packet[32] >> 4):]):
            source_port, target_port, sequence = struct.unpack_from("!HHI", packet, 20)
            if target_port == 7500 and (match := re.match(rb"GET \S+n=(\d+)", payload)):
                segments_by_port[source_port] = segments_by_number.setdefault(match[1].decode(), {})
            elif source_port == 7500 and target_port in segments_by_port:
                segments_by_port[target_port][sequence] = payload


def describe_response(segments):
    """Returns "complete" for 101, SETTINGS, and well-formed frames up to END_STREAM."""
    head, _, data = b"".join(segments[sequence] for sequence in sorted(segments)).partition(b"\r\n\r\n")
    frame_types = []
    while len(data) >= 9 + (length := int.from_bytes(data[:3], "big")):
        frame_types.append(data[3])
        if data[3] == 0 and data[4] & 1 and b" 101 " in head and frame_types[0] == 4 and 1 in frame_types:
            return "complete"
        data = data[9 + length:]
    return f"incomplete: {head[:12]}, frame types {frame_types}"


async def run_scenario(directory, is_control):
    await harness.Cluster(directory, 1, harness.create_topology({"a": "region0", "b": "region0"}, [("a", "b", 1000, 100)])).start_cluster()
    segments_by_number = {}
    threading.Thread(target=capture_packets, args=(segments_by_number,), daemon=True).start()
    process = await asyncio.create_subprocess_exec(*harness.create_java_command(
        directory, JAVA_SOURCE, "http://10.9.0.1:7500/metrics", "HTTP_1_1" if is_control else "HTTP_2"), stdout=-1)
    *failed_numbers, counts = (await process.communicate())[0].decode().splitlines()
    print("all captured responses:", dict(collections.Counter(map(describe_response, list(segments_by_number.values())))))
    print("captured requests among the failed ones:", sum(number in segments_by_number for number in failed_numbers))
    responses = collections.Counter(describe_response(segments_by_number.get(number, {})) for number in failed_numbers)
    print(f"expected a response to every request; got {counts}; the server's responses to the failed requests were {dict(responses)}")
    return int(bool(failed_numbers))


harness.run_reproducer(run_scenario)
