"""The web page shows a reservation whose egress_port is down as a healthy INSTALLED, without its fault.

--control uses a port that is up.
"""
import re
import subprocess

from local_cluster import IS_CONTROL, create_topology, run_scenario, wait_until


def run_test(cluster):
    def render_state_element():
        # Chromium's sandbox does not support root.
        page = subprocess.run(
            ["chromium", "--headless", "--no-sandbox", "--disable-dev-shm-usage", "--disable-background-networking",
             f"--user-data-dir={cluster.root / 'chromium'}", "--virtual-time-budget=5000", "--dump-dom",
             cluster.get_controllers()["c1"]["api_url"]], capture_output=True, text=True, check=True, timeout=120).stdout
        return re.search(r'<strong class="(\w+)">INSTALLED', page)

    cluster.start_controllers(create_topology([("a", 1, "b", 1, 1000, 100)]))
    cluster.require_success("c1", "PUT", "/v1/reservations/r1", {
        "source": "a", "destination": "b", "bandwidth_mbps": 1, "max_delay_us": 1000,
        "match": {"ipv4_destination": "10.0.0.1", "egress_port": 0 if IS_CONTROL else 99}})
    if not IS_CONTROL:
        wait_until(lambda: cluster.require_success("c1", "GET", "/v1/reservations/r1")["faults"], 20, "a fault of r1")
    element = wait_until(render_state_element, 60, "the state of r1 on the page")
    omitted_reasons = [fault["reason"] for fault in cluster.require_success("c1", "GET", "/v1/reservations/r1")["faults"]
                       if fault["reason"] not in element.string]
    return bool(omitted_reasons), f"expected: the page shows every fault; got: class {element[1]}, without {omitted_reasons}"


run_scenario(run_test)
