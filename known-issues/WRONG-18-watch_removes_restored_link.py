"""A topology watch ends with REMOVED for a link that exists and is UP, after a hardware swap is reverted.

The operator replaces the switch b by one with another dpid, and later returns to the first dpid. Each replacement
is a removal and a load. The inventory has 120,000 other links, so the watch collects changes every 130 ms.
With --control, the operator waits 1 s between the removal and the load.
"""

import threading
import time

from view_harness import (IS_CONTROL, MinimalSwitch, compile_schema, create_minimal_switches, create_topology,
                          run_scenario)


def check_watch(cluster):
    classes = compile_schema("api/src/main/protobuf")
    import grpc
    topology = create_topology({"a": "east", "b": "east"}, [("a", "b")])
    cluster.start_controllers(["east"] * 3)
    cluster.load_inventory(topology)
    for switch in [*create_minimal_switches(topology).values(), MinimalSwitch(99, [1])]:
        switch.connect_to(cluster.get_host("c1"))
    cluster.wait_until_fresh()
    others = create_topology({f"s{index}": "east" for index in range(100)},
                             [(f"s{index % 100}", f"s{(index + 1) % 100}") for index in range(120000)])
    for node in others["nodes"]:
        node["dpid"] += 100
    cluster.load_inventory(others)
    time.sleep(5)
    channel = grpc.insecure_channel(f"{cluster.get_host('c1')}:7500", [("grpc.enable_http_proxy", 0)])
    stream = channel.unary_stream(
        "/netquorum.v1.ViewService/WatchTopology", lambda message: message.SerializeToString(),
        classes["netquorum.v1.TopologyView"].FromString)(classes["netquorum.v1.ViewRequest"](partial=True))
    messages = []

    def receive_messages():
        try:
            for message in stream:
                if links := [link for link in message.links if link.source == "a"]:
                    messages.append([(f"{link.source}:{link.source_port}-{link.target}:{link.target_port}",
                                      link.State.Name(link.state)) for link in links])
        except grpc.RpcError:
            pass

    threading.Thread(target=receive_messages, daemon=True).start()
    time.sleep(3)
    for replacement_count, dpid in enumerate([99, 2] * 20, 1):
        cluster.send_request("c1", "DELETE", "/v1/switches/b")
        time.sleep(1 if IS_CONTROL else 0)
        topology["nodes"][1]["dpid"] = dpid
        cluster.load_inventory(topology)
        time.sleep(2)
        if messages[-1][-1][1] == "REMOVED":
            break
    time.sleep(5)
    read_state = cluster.send_request("c1", "GET", "/v1/topology", {"switch": "a"})[1]["links"][0]["state"]
    print(f"after {replacement_count} replacements, the last message about the link has {messages[-1]}")
    return (messages[-1][-1][1] != read_state,
            f"expected the watch to end with the state of a read, {read_state}; got {messages[-1][-1][1]}")


run_scenario(check_watch)
