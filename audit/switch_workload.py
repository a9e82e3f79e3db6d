"""Requests that make the owners of recording switches send rules."""

import threading

from harness.client import Recorder
from harness.recording_switch import PREFIX, RecordingSwitch


def start_switches(cluster, recorder, generator, workload_stopped, stopped):
    """Adds linked pairs of recording switches, resizes their reservations, and restarts them.

    The last pair has no reservation. One of its switches pauses repeatedly while its link is read.
    """
    client = Recorder(recorder.urls, *cluster.read_credentials())
    switches = [RecordingSwitch(dpid, recorder) for dpid in range(9000, 9008)]
    ids = [f"{PREFIX}{switch.dpid}" for switch in switches]
    pairs = list(zip(ids[::2], ids[1::2]))
    event = client.send_request(
        "load_inventory",
        client.urls[0],
        "PUT",
        "/v1/inventory",
        {
            "nodes": [
                {"id": each, "dpid": switch.dpid, "region": f"region{switch.dpid % 3}"}
                for each, switch in zip(ids, switches)
            ],
            "links": [
                {
                    "source": source,
                    "target": target,
                    "source_port": 1,
                    "target_port": 1,
                    "capacity_mbps": 1000,
                    "delay_us": 1,
                }
                for source, target in pairs
            ],
        },
    )
    recorder.record_expectation("adding the recording switches", event["outcome"], "OK", event)

    def change_rules(source, destination):
        while not workload_stopped.wait(0.1):
            url = generator.choice(client.urls)
            request = {"bandwidth_mbps": generator.randint(1, 999), "wait_for": "COMMITTED"}
            if client.call_reservation("resize", url, source, request)["outcome"] == "NOT_FOUND":
                client.call_reservation(
                    "reserve", url, source, {**request, "source": source, "destination": destination, "max_delay_us": 1}
                )
            recorder.read_owner(url, source)
            if generator.random() < 0.04:
                generator.choice(switches[:-2]).restart()

    def pause_switch():
        while not workload_stopped.wait(1):
            switches[-1].pause(generator.uniform(0.2, 0.9))

    def read_topology(partial):
        while not workload_stopped.wait(0.04):
            recorder.read_path(
                "topology", generator.choice(client.urls), "/v1/topology", {"switch": ids[-1], "partial": partial}
            )

    tasks = [
        (switch.serve_controller, (cluster, controller, stopped))
        for switch in switches
        for controller in cluster.controllers.values()
    ]
    tasks += [(pause_switch, ()), (read_topology, (False,)), (read_topology, (True,))]
    for target, arguments in tasks + [(change_rules, pair) for pair in pairs[:-1]]:
        threading.Thread(target=target, args=arguments, daemon=True).start()
