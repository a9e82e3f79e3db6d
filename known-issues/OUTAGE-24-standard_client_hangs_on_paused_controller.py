"""A default gRPC channel with three addresses stays on a paused controller.

Each call has a deadline of 1 s. The script also reports what a drained controller answers to /readyz, and whether
grpc.health.v1 exists. With --control the channel has round_robin and keepalive options.
"""

import asyncio
import collections
import time

import routed_cluster as harness


async def run_scenario(directory, is_control):
    cluster = harness.Cluster(directory, 3, harness.create_topology({"a": "region0", "b": "region0"}, [("a", "b", 1000, 100)]))
    client = await cluster.start_cluster()
    options = [("grpc.lb_policy_name", "round_robin"), ("grpc.keepalive_time_ms", 2000), ("grpc.keepalive_timeout_ms", 2000),
               ("grpc.keepalive_permit_without_calls", 1), ("grpc.http2.max_pings_without_data", 0)] if is_control else []
    channel = harness.grpc.aio.insecure_channel("ipv4:" + ",".join(f"{harness.get_address(node)}:7500" for node in cluster.nodes),
                                                [("grpc.enable_http_proxy", 0), *options])
    get_status = channel.unary_unary("/netquorum.v1.ClusterService/GetStatus", None, client.classes["netquorum.v1.ClusterStatus"].FromString)
    paused_node = int((await get_status(b"", timeout=5)).controller[1:])
    await asyncio.sleep(1)
    cluster.pause_process(paused_node)
    outcomes, start, last_failure_seconds = collections.Counter(), time.time(), 0
    while time.time() - start < 20:
        try:
            await get_status(b"", timeout=1)
            outcomes["OK"] += 1
        except harness.grpc.aio.AioRpcError as error:
            outcomes[error.code().name] += 1
            last_failure_seconds = time.time() - start
        await asyncio.sleep(0.1)
    cluster.resume_process(paused_node)
    await client.wait_until_ready(cluster.nodes, 20)
    print("grpc.health.v1:", await channel.unary_unary("/grpc.health.v1.Health/Check")(b"", timeout=5).code())
    await harness.run_cli("drain", "c3", "--url", "http://10.9.0.3:7500")
    print("/readyz of a drained controller:", (await client.call_http(3, "GET", "/readyz"))[0])
    print(f"expected a failover within 10 s; got {dict(outcomes)} in a pause of 20 s, with the last failure after {last_failure_seconds:.0f} s")
    return int(last_failure_seconds > 10)


harness.run_reproducer(run_scenario)
