"""Scenarios that time their own requests against a fault."""

import concurrent.futures
import http.cookies
import itertools
import time
import uuid

from harness.waiting import get_time, wait_until
from probes import map_concurrently


def write_until_decided(scenarios, ids, op, reservation_id, request, **fields):
    """Repeats a write on the controllers `ids`, with one request_id, until it succeeds."""
    request = {**request, "request_id": scenarios.generator.randrange(1, 2**64)}
    urls = scenarios.cluster.get_urls(ids)
    has_succeeded = wait_until(
        lambda: any(
            scenarios.recorder.call_reservation(op, url, reservation_id, request, **fields)["outcome"] == "OK"
            for url in urls
        ),
        60,
    )
    scenarios.recorder.record_expectation(f"a majority completes the {op} of {reservation_id}", has_succeeded, True)


def create_request(cluster, bandwidth_mbps):
    link = cluster.topology["links"][0]
    return {
        "source": link["source"],
        "destination": link["target"],
        "bandwidth_mbps": bandwidth_mbps,
        "max_delay_us": 1_000_000,
        "wait_for": "COMMITTED",
    }


def abandon_writes(scenarios):
    """Sends writes to a paused or cut-off controller, stops waiting, and writes the same ids elsewhere."""
    cluster, recorder = scenarios.cluster, scenarios.recorder
    for fault, repair in (("pause", "resume"), ("partition", "heal")):
        target = scenarios.pick_minority()[:1]
        others, url = scenarios.list_others(target), cluster.get_urls(target)[0]
        writes = [
            (op, url, f"abandoned-{scenarios.generator.getrandbits(32)}", request)
            for op, request in [("resize", {"bandwidth_mbps": 1}), ("release", {})] * 3
        ]
        for _, _, reservation_id, _ in writes:
            write_until_decided(scenarios, others, "reserve", reservation_id, create_request(cluster, 3))
        scenarios.pin_quorums(others, scenarios.majority)
        scenarios.inject_fault(fault, target)
        map_concurrently(lambda write: recorder.call_reservation(*write, timeout_seconds=0.6, abandoned=True), writes)
        # A resize to 3 leaves the bandwidth as it is, and must still prevail.
        for (_, _, reservation_id, _), bandwidth_mbps in zip(writes, [2, 2, 2, 2, 3, 3]):
            write_until_decided(
                scenarios, others, "resize", reservation_id, {"bandwidth_mbps": bandwidth_mbps, "wait_for": "COMMITTED"}
            )
        scenarios.inject_fault(repair, target, 1)
        scenarios.expect_readiness(f"after the {fault}")
        for _, _, reservation_id, _ in writes:
            recorder.call_reservation("get", url, reservation_id)


def partition_views(scenarios):
    """Changes the inventory and fails a link during a partition, while sessions alternate between its sides."""
    cluster, recorder = scenarios.cluster, scenarios.recorder
    ids = scenarios.pick_minority()
    minority_urls, majority_url = cluster.get_urls(ids), cluster.get_urls(scenarios.list_others(ids))[0]
    dpid = scenarios.generator.randrange(10**4, 10**9)
    node = {"id": f"added-{dpid}", "dpid": dpid, "region": "region0"}
    scenarios.inject_fault("partition", ids)
    scenarios.lower_quorums_without(ids)
    recorder.record_expectation(
        "the majority adds a switch",
        wait_until(
            lambda: (
                recorder.send_request("load_inventory", majority_url, "PUT", "/v1/inventory", {"nodes": [node]})[
                    "outcome"
                ]
                == "OK"
            ),
            30,
        ),
        True,
    )
    start = get_time()
    observe_outage(scenarios, [majority_url, *minority_urls])
    for url in minority_urls:
        read = recorder.read_path("topology", url, "/v1/topology", {"switch": node["id"]})
        recorder.record_expectation("a minority does not deny that a new switch exists", read["outcome"], "STALE_VIEW")
    recorder.record_event("missed_change", start=start, urls=minority_urls)
    scenarios.inject_fault("heal")
    observe_outage(scenarios, [majority_url, *minority_urls])
    recorder.send_request("remove_switch", majority_url, "DELETE", f"/v1/switches/{node['id']}")


def observe_outage(scenarios, urls):
    """Fails a link while a session with tokens and one with cookies read it at each of `urls` in turn."""
    link = scenarios.generator.choice(scenarios.cluster.topology["links"])

    def read_link(cookies):
        query, session = {"switch": link["source"], "partial": True}, uuid.uuid4().hex
        for url in itertools.takewhile(lambda _: not outage.done(), itertools.cycle(urls)):
            read = scenarios.recorder.read_path(
                "topology", url, "/v1/topology", query, cookies=cookies, session=session
            )
            if cookies is None and read["outcome"] == "OK":
                query = {**query, "session_token": read["reply"]["session_token"]}
            time.sleep(0.002)

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        outage = pool.submit(scenarios.fail_and_repair, link["source"], link["source_port"])
        map_concurrently(read_link, [None, http.cookies.SimpleCookie()])
        outage.result()
