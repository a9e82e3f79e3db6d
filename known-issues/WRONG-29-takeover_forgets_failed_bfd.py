"""After an owner change, a link with failed BFD reads UP, and its reservation is INSTALLED on it.

Two switches have one link, which drops all frames while its carrier stays up, and no other live port. Each
controller is then restarted in turn; --control omits the restarts.
"""
import time

from testbed import require, run_scenario, wait_until


def run_test(testbed, is_control):
    testbed.start_network([("a", 1, "b", 1, 1000, 100)])
    testbed.install_reservation("r1", "a", "b", 100)
    for switch in testbed.switches.values():
        switch.run_inside("tc", "qdisc", "replace", "dev", "port1", "root", "pfifo", "limit", "0")
    require(wait_until(lambda: testbed.get_reservation("r1")["state"] == "DOWN", 10), "r1 did not become DOWN")
    for index in [] if is_control else range(3):
        testbed.controllers[index].kill()
        testbed.controllers[index].wait()
        testbed.start_controller(index)
        require(wait_until(lambda: testbed.call_api("GET", "/readyz", controller=index)[0] == 200, 30),
                f"c{index + 1} is not ready")
        time.sleep(2)
    time.sleep(10)
    links = wait_until(lambda: testbed.call_api("GET", "/v1/topology")[1].get("links"), 10)
    bfd_states = [switch.run_vsctl("get", "interface", "port1", "bfd_status:state").strip()
                  for switch in testbed.switches.values()]
    require("up" not in bfd_states and links, f"BFD states {bfd_states}, links {links}")
    link_state, reservation = links[0]["state"], testbed.get_reservation("r1")
    return link_state == "UP", (
        f"expected: link and reservation DOWN, since BFD is {bfd_states}; got: link {link_state}, reservation "
        f"{reservation['state']}, faults {reservation['faults']}, problems {testbed.list_problems()}")


run_scenario(run_test)
