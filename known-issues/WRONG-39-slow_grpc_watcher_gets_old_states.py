"""A slow topology watcher that uses plain gRPC gets link states that are seconds old, with a small age_ms.

Two watchers take 500 ms per message, and a link fails after 5 s. One trusts age_ms. The other follows
docs/view.md#the-age-of-a-buffered-message, and must get no old state. With --control both take 50 ms.
"""

import concurrent.futures
import time

from stress_cluster import IS_CONTROL, MESSAGES, Cluster, create_ring, run_script


def list_read_times(cluster: Cluster, uses_elapsed_time: bool) -> list[float]:
    """Returns the time of each accepted message before the first that has a DOWN link."""
    watch_topology = cluster.open_channel("c1").unary_stream(
        "/netquorum.v1.ViewService/WatchTopology", MESSAGES["ViewRequest"].SerializeToString,
        MESSAGES["TopologyView"].FromString)
    read_times, token, deadline = [], "", time.monotonic() + 120
    while True:
        start = time.monotonic()
        # With partial, a pause of the host does not end the watch with STALE_VIEW.
        call = watch_topology(MESSAGES["ViewRequest"](session_token=token, partial=True), timeout=deadline - start)
        for view in call:
            read_time = time.monotonic()
            if uses_elapsed_time and view.age_ms + 1.01 * (read_time - start) * 1000 - view.watch_elapsed_ms > 500:
                call.cancel()
                break
            if any(link.state == MESSAGES["LinkStatus"].DOWN for link in view.links):
                return read_times
            token = view.session_token
            read_times.append(read_time)
            time.sleep(0.05 if IS_CONTROL else 0.5)


def run_scenario(cluster: Cluster) -> tuple[bool, str]:
    cluster.start(create_ring(4), "256m")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        watchers = [executor.submit(list_read_times, cluster, uses_elapsed_time) for uses_elapsed_time in (False, True)]
        time.sleep(5)
        cluster.run_command("local", "network", "down", "s0", 100)
        failure_time = time.monotonic()
    plain_count, corrected_count = (
        sum(read_time > failure_time + 1.5 for read_time in watcher.result()) for watcher in watchers)
    return plain_count + corrected_count > 0, (
        f"expected no message that keeps the link UP 1.5 s after its failure; got {plain_count} by age_ms, "
        f"and {corrected_count} with watch_elapsed_ms")


run_script(run_scenario)
