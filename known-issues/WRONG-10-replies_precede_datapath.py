"""INSTALLED and confirmed: true are sent while Open vSwitch still applies its cached old actions.

Switch a carries STEADY_COUNT other reservations, each with traffic. Each trial sends its test
packets only after it has received the reply:
- after a release with confirmed: true, no packet may be delivered;
- after INSTALLED of a narrow match inside a wide one, no packet may leave the wide one's port;
- after INSTALLED of a match whose sender was already sending, no packet may be lost.
With --control the flow cache of switch a is revalidated between the reply and the test packets.
"""
import itertools
import os
import time

from testbed import Host, build_frame, require, run_scenario

STEADY_COUNT = int(os.environ.get("STEADY_COUNT", 5000))
TRIAL_COUNT = 20
TEST_PACKET_COUNT = 300


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 9000, 100), ("a", 2, "c", 1, 9000, 100)])
    ingress = testbed.switches["a"]
    sender, steady_sender = Host(ingress, 10), Host(ingress, 11)
    host_b, host_c = Host(testbed.switches["b"], 10), Host(testbed.switches["c"], 10)
    addresses = [f"10.3.{number // 256}.{number % 256}" for number in range(STEADY_COUNT)]
    for address in addresses:
        testbed.install_reservation("steady-" + address, "a", "b", 1, {
            "in_port": 11, "ipv4_destination": address + "/32"})
    testbed.start_traffic(steady_sender, [build_frame(0, address) for address in addresses], 2500)
    testbed.install_reservation("wide", "a", "b", 100, {
        "in_port": 10, "ipv4_destination": "10.1.0.0/16", "egress_port": 10})
    time.sleep(3 + STEADY_COUNT / 2500)
    print(ingress.run_appctl("upcall/show"))
    sequences = itertools.count(1)

    def send_packets(destination, packet_count):
        """Returns the send time in ms after this call, by sequence number."""
        start_time, offsets_ms = time.monotonic(), {}
        for sequence in itertools.islice(sequences, packet_count):
            offsets_ms[sequence] = 1000 * (time.monotonic() - start_time)
            sender.send_packet(sequence, destination)
            time.sleep(0.001)
        return offsets_ms

    def send_test_packets(destination):
        if is_control:
            ingress.run_appctl("revalidator/wait")
            ingress.run_appctl("revalidator/wait")
        return send_packets(destination, TEST_PACKET_COUNT)

    trials = {"delivered after confirmed: true": [], "misdelivered after INSTALLED": [],
              "lost after INSTALLED": []}
    for number in range(TRIAL_COUNT):
        for name, address in (("misdelivered", f"10.1.0.{number}"), ("lost", f"10.2.0.{number}")):
            send_packets(address, 20)
            reply = testbed.put_reservation(name, "a", "c", 100, {
                "in_port": 10, "ipv4_destination": address + "/32", "egress_port": 10})
            require(reply.get("state") == "INSTALLED", f"the reserve returned {reply}")
            trials[name + " after INSTALLED"].append(send_test_packets(address))
            reply = testbed.release_reservation(name)
            require(reply.get("confirmed"), f"the release returned {reply}")
            if name == "lost":
                trials["delivered after confirmed: true"].append(send_test_packets(address))
    time.sleep(1)
    violation_tests = {
        "delivered after confirmed: true": lambda sequence: sequence in host_c.received,
        "misdelivered after INSTALLED": lambda sequence: sequence in host_b.received,
        "lost after INSTALLED": lambda sequence: sequence not in host_c.received}
    results, total_count = [], 0
    for name, is_violation in violation_tests.items():
        offsets_ms = [[offset for sequence, offset in trial.items() if is_violation(sequence)]
                      for trial in trials[name]]
        total_count += sum(map(len, offsets_ms))
        results.append(f"{sum(map(len, offsets_ms))} {name} in {sum(map(bool, offsets_ms))} of "
                       f"{TRIAL_COUNT} trials, sent up to "
                       f"{max(itertools.chain(*offsets_ms), default=0):.0f} ms after the reply")
    return total_count > 0, "expected: 0 packets of each kind; got: " + "; ".join(results)


run_scenario(run_test)
