"""Hosts with images from before a membership change form a second cluster.

An image holds the data directory and membership.json, and restoring it reboots the host.

--fault=grown     3 members grow to 5 while c3 is powered off. c1 and c2 (2 of 5, within tolerated_rollbacks) are restored.
                  c1 to c3 start behind a partition (default).
--fault=replaced  c4 to c6 replace c1 to c3. The three removed hosts are restored, without any partition.
--control         One host keeps its current membership.json.
"""

import asyncio
import json
import shutil

import routed_cluster as harness

IS_REPLACED = harness.get_option("fault", "grown") == "replaced"


async def run_scenario(directory, is_control):
    topology = harness.create_topology({"a": "region0", "b": "region0"}, [("a", "b", 1000, 100)])
    new_nodes, restored_nodes = ([4, 5, 6], [1, 2, 3]) if IS_REPLACED else ([4, 5], [1, 2])
    cluster = harness.Cluster(directory, 3, topology, java_options="-Xmx256m -XX:TieredStopAtLevel=1", spare_nodes=new_nodes)
    client = await cluster.start_cluster()
    for name in ("first", "second"):
        await client.reserve_path(1, name, "a", "b", 10)
    for node in restored_nodes:
        cluster.pause_process(node)
        shutil.copytree(directory / f"cluster/c{node}", directory / f"image{node}")
        cluster.resume_process(node)
    if not IS_REPLACED:
        cluster.kill_controller(3)
    (directory / "new.json").write_text(json.dumps({"controllers": [
        {"host": harness.get_address(node), "region": harness.REGIONS[(node - 1) % 3]} for node in new_nodes]}))
    await harness.run_cli("init", directory / "new.json", "--directory", directory / "cluster", "--add")
    for node in new_nodes:
        cluster.start_controller(node)
    for node in new_nodes:
        async def is_running():
            return (await client.call_http(node, "GET", "/healthz"))[0] == "OK"
        await harness.wait_until(is_running, 40)
        await harness.run_cli("add-controller", directory / f"cluster/c{node}/config.json", "--url", "http://10.9.0.1:7500")
    for node in cluster.nodes if IS_REPLACED else []:
        await asyncio.sleep(1)
        await harness.run_cli("remove-controller", f"c{node}", "--url", "http://10.9.0.4:7500")

    async def resize_reservation(node, name):
        async def is_acknowledged():
            outcome, reply = await client.call_http(node, "PATCH", f"/v1/reservations/{name}", {"bandwidth_mbps": 900, "wait_for": "COMMITTED"})
            return outcome == "OK" and reply
        reply = await harness.wait_until(is_acknowledged, 25)
        print(f"resize of {name} to 900 at c{node}:", f"{reply['state']}, revision {reply['revision']}" if reply else "not acknowledged")
        return bool(reply)

    if not await resize_reservation(4, "first"):
        raise harness.SetupError("the new membership acknowledged no write")
    for node in cluster.nodes:
        cluster.kill_controller(node)
        shutil.rmtree(directory / f"runtime{node}")
    if is_control:
        shutil.copy(directory / "cluster/c1/membership.json", directory / "image1")
    for node in restored_nodes:
        shutil.rmtree(directory / f"cluster/c{node}")
        shutil.move(directory / f"image{node}", directory / f"cluster/c{node}")
    if not IS_REPLACED:
        cluster.drop_packets(cluster.nodes, new_nodes)
    await asyncio.sleep(12 if IS_REPLACED else 0)
    for node in cluster.nodes:
        cluster.start_controller(node)
    has_forked = await resize_reservation(1, "second")
    cluster.heal_network()
    await asyncio.sleep(15)
    for node in cluster.hosts:
        outcome, reply = await client.call_http(node, "GET", "/v1/reservations")
        print(f"15 s later, c{node}: exit status {cluster.processes[node].poll()}, {outcome}",
              {each["id"]: each["bandwidth_mbps"] for each in reply.get("reservations", [])},
              [problem[:110] for problem in (await client.get_statuses([node]))[0].get("problems", [])])
    print(f"expected one acknowledged resize to 900 on a link of 1,000 Mbit/s; got {1 + has_forked}")
    return int(has_forked)


harness.run_reproducer(run_scenario)
