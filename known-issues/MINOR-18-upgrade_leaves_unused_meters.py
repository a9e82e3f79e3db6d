"""An unused meter in the format of release 0.1.0 stays on the switch. With --control it has the current format."""
from testbed import run_scenario, wait_until


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 1000, 100)])
    switch = testbed.switches["a"]
    switch.run_ofctl("add-meter", "meter=101,kbps,burst,band=type=drop,rate=10000,burst_size=600" if is_control
                     else "meter=101,kbps,band=type=drop,rate=10000")
    switch.run_appctl("bridge/reconnect")
    wait_until(lambda: not switch.list_meters(), 10)
    meters = switch.list_meters()
    return bool(meters), f"expected no meter; got {meters}"


run_scenario(run_test)
