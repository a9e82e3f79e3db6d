"""The meter audit finds no deleted or altered meter while its switch gets other commands.

The switches are 40 ms of round trip from the controllers. Clients reserve and release other
paths that end at switch a, 25 per second. Another writer raises the meter of one reservation, and
deletes that of a second, which also deletes its rule. With --control the clients are idle.
"""
import re
import threading
import time

from testbed import Host, count_delivered, require, run_scenario, wait_until

TIMEOUT_S = 40
RESERVE_PERIOD_S = 0.04


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 5000, 100)], round_trip_ms=40)
    switch = testbed.switches["a"]
    sender, receiver = Host(switch, 10), Host(testbed.switches["b"], 10)
    meter_ids = {}
    for name, address in (("altered", "10.0.0.1"), ("deleted", "10.0.0.2")):
        testbed.install_reservation(name, "a", "b", 10, {
            "in_port": 10, "ipv4_destination": address + "/32", "egress_port": 10})
        meter_ids[name] = int(re.search(
            r"meter:(\d+)", switch.run_ofctl("dump-flows", "ip,nw_dst=" + address))[1])
    stopped = threading.Event()
    reserve_count = [0]

    def write_other_reservations():
        start_time = time.monotonic()
        while not stopped.is_set():
            number = reserve_count[0] = reserve_count[0] + 1
            testbed.put_reservation(f"other-{number}", "b", "a", 1, wait_for="COMMITTED")
            testbed.call_api("DELETE", f"/v1/reservations/other-{number - 20}?wait_for=COMMITTED")
            time.sleep(max(0, start_time + number * RESERVE_PERIOD_S - time.monotonic()))

    client = threading.Thread(target=write_other_reservations, daemon=True)
    if not is_control:
        client.start()
    time.sleep(2)
    switch.run_ofctl("mod-meter", f"meter={meter_ids['altered']},kbps,burst,"
                     "bands=type=drop,rate=4000000,burst_size=20000")
    switch.run_ofctl("del-meter", f"meter={meter_ids['deleted']}")
    start_time = time.monotonic()
    wait_until(lambda: switch.list_meters()[meter_ids["altered"]] == 10000, TIMEOUT_S, 0.5)
    elapsed_s = time.monotonic() - start_time
    time.sleep(1)
    rate_mbps = switch.list_meters()[meter_ids["altered"]] // 1000
    delivered_count = count_delivered(sender, receiver, "10.0.0.2")
    for name in meter_ids:
        reservation = testbed.get_reservation(name)
        print(f"{name}: {reservation['state']}, faults {reservation['faults']}")
    print(f"problems: {testbed.list_problems()}; other reserves: {reserve_count[0]}")
    if not is_control:
        require(client.is_alive(), "the client failed")
        stopped.set()
        client.join()
    return elapsed_s > 15, (
        f"expected: both meters repaired within 10 s; got: after {elapsed_s:.0f} s the 10 Mbit/s "
        f"meter has {rate_mbps} Mbit/s, and the other reservation delivers {delivered_count} of 20")


run_scenario(run_test)
