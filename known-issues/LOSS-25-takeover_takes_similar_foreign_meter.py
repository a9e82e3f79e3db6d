"""A new owner takes a foreign meter for its own if it has replaced ours and differs only in its burst.

With --control the owner stays the same.
"""
import time

from testbed import require, run_scenario


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 1000, 100)])
    switch = testbed.switches["a"]
    testbed.install_reservation("r1", "a", "b", 100, {"ipv4_destination": "198.51.100.1/32"})
    owner = int(testbed.call_api("GET", "/v1/switches/a/owner")[1]["controller"][1:]) - 1
    switch.run_ofctl("add-meter", "meter=5000,kbps,burst,band=type=drop,rate=100000,burst_size=77777")
    switch.run_ofctl("add-flow", switch.run_ofctl("dump-flows", "--no-stats").strip().replace("meter:101,", "meter:5000,"))
    switch.run_ofctl("del-meter", "meter=101")
    if is_control:
        switch.run_appctl("bridge/reconnect")
    else:
        testbed.controllers[owner].terminate()
        testbed.controllers[owner].wait()
    time.sleep(8)
    require(testbed.call_api("DELETE", "/v1/reservations/r1", controller=(owner + 1) % 3)[0] == 200, "the release failed")
    time.sleep(4)
    meters = switch.list_meters()
    return 5000 not in meters, f"expected meter 5000 after the release; got {meters}"


run_scenario(run_test)
