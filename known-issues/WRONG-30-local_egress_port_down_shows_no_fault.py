"""A reservation to the default egress port, LOCAL, shows no fault while that port is down and drops all packets.

With --control the reservation leaves on access port 10, which is set down in the same way.
"""
import time

from testbed import Host, require, run_scenario


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 1000, 100)])
    egress = testbed.switches["b"]
    sender, receiver = Host(testbed.switches["a"], 10), Host(egress, 10)
    device = "port10" if is_control else "br0"

    def read_packet_count():
        if is_control:
            return len(receiver.received)
        rows = [line.split() for line in egress.run_inside("cat", "/proc/net/dev").splitlines()]
        return next(int(row[2]) for row in rows if row[0] == "br0:")

    def count_delivered_packets(device_state):
        egress.run_inside("ip", "link", "set", "dev", device, device_state)
        time.sleep(3)
        initial_count = read_packet_count()
        for _ in range(20):
            sender.send_packet(time.monotonic_ns(), "10.0.0.1")
            time.sleep(0.005)
        time.sleep(0.5)
        return read_packet_count() - initial_count

    testbed.install_reservation("r1", "a", "b", 100, {"in_port": 10, "egress_port": 10 if is_control else 0})
    require(count_delivered_packets("up") == 20, f"no delivery while {device} is up")
    delivered_count, reservation = count_delivered_packets("down"), testbed.get_reservation("r1")
    return delivered_count == 0 and not reservation["faults"], (
        f"expected: ACCESS_PORT_DOWN while {device} is down; got: {delivered_count} of 20 packets, "
        f"state {reservation['state']}, faults {reservation['faults']}")


run_scenario(run_test)
