"""Each resize refills the bucket of a saturated meter, which admits more than was booked.

The sender offers 10 Mbit/s while the reservation shrinks from 4 to 1 Mbit/s in three steps. With --control it is not resized.
"""

import itertools
import threading
import time

from harness.openvswitch import Host, start_switch_pair
from harness.reproducer import run_reproducer

FRAME_BYTES = 1250
BURST_KILOBITS = 600


def run_scenario(directory, is_control):
    cluster, ingress, egress = start_switch_pair(directory)
    sender, receiver = Host(ingress, 10), Host(egress, 10)
    rate_mbps = 4
    cluster.reserve_path("r1", "a", "b", rate_mbps, match={"in_port": 10, "egress_port": 10})
    stop_event = threading.Event()

    def send_packets():
        for sequence in itertools.count(1):
            if stop_event.wait(0.001):
                return
            sender.send_packet(sequence, size=FRAME_BYTES)

    threading.Thread(target=send_packets, daemon=True).start()
    time.sleep(2)
    first_count, booked_kilobits, step_time = len(receiver.received), 0, time.monotonic()
    for new_rate_mbps in () if is_control else (3, 2, 1):
        reply = cluster.call_api(1, "PATCH", "/v1/reservations/r1", {"bandwidth_mbps": new_rate_mbps}, 15)["reply"]
        if reply.get("state") != "INSTALLED":
            raise RuntimeError(f"the resize returned {reply}")
        time.sleep(0.2)
        booked_kilobits += 1000 * rate_mbps * (time.monotonic() - step_time)
        rate_mbps, step_time = new_rate_mbps, time.monotonic()
    time.sleep(1)
    delivered_kilobits = (len(receiver.received) - first_count) * FRAME_BYTES * 8 / 1000
    booked_kilobits += 1000 * rate_mbps * (time.monotonic() - step_time)
    stop_event.set()
    excess_kilobits = delivered_kilobits - booked_kilobits
    return excess_kilobits > BURST_KILOBITS, (
        f"expected: at most one burst of {BURST_KILOBITS} kbit above the booking; got: {excess_kilobits:.0f} kbit"
    )


run_reproducer(run_scenario)
