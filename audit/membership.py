"""Membership changes, and a scenario that ends with the members that it began with."""

import concurrent.futures
import contextlib
import time

from harness.waiting import get_time, wait_until


def change_members(scenarios):
    """Adds a controller while the leader dies, replaces the next leader with it, and reverses both."""
    cluster, recorder, ids = scenarios.cluster, scenarios.recorder, scenarios.ids
    with run_new_controller(cluster, recorder) as (new_id, new_url):
        killed = scenarios.find_leader()
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            addition = pool.submit(add_controller, cluster, recorder, new_id)
            time.sleep(scenarios.generator.uniform(0, 0.4))
            scenarios.inject_fault("kill", [killed])
            addition.result()
        expect_members(recorder, new_url, [*ids, new_id])
        recorder.read_path("quorums", new_url, "/v1/quorums", controller_count=len(ids) + 1)
        scenarios.inject_fault("restart", [killed])
        cluster.wait_until_ready(recorder, ids)

        removed = scenarios.find_leader()
        remaining = [each for each in ids if each != removed]
        remove_controller(cluster, recorder, removed, cluster.get_urls([removed])[0])
        expect_members(recorder, new_url, [*remaining, new_id])
        # The survivors are a majority only with the new controller.
        minority = scenarios.generator.sample(remaining, len(ids) - scenarios.majority)
        scenarios.inject_fault("kill", minority)
        scenarios.lower_quorums_without([removed, *minority])
        scenarios.inject_fault("restart", minority)
        wait_until(lambda: all(is_ready(recorder, url) for url in cluster.get_urls(remaining)), 60)

        scenarios.inject_fault("wipe-disk", [removed])
        scenarios.restart_with_rollback([removed])
        add_controller(cluster, recorder, removed)
        remove_controller(cluster, recorder, new_id, new_url)
    for url in cluster.get_urls(ids):
        expect_members(recorder, url, ids)


def start_new_controller(cluster, recorder):
    """Starts a controller with an empty disk, as docs/operations.md describes; the clients use it at once."""
    controller_id = cluster.create_controller()
    (url,) = cluster.get_urls([controller_id])
    recorder.record_event("rollback", url=url)
    cluster.inject_fault(recorder, "restart", [controller_id])
    recorder.urls.append(url)
    return controller_id


def stop_controller(cluster, recorder, controller_id):
    recorder.urls.remove(*cluster.get_urls([controller_id]))
    cluster.inject_fault(recorder, "kill", [controller_id])


@contextlib.contextmanager
def run_new_controller(cluster, recorder):
    controller_id = start_new_controller(cluster, recorder)
    (url,) = cluster.get_urls([controller_id])
    wait_until(lambda: recorder.read_path("health", url, "/healthz")["outcome"] == "OK", 60)
    recorder.record_expectation(
        "a controller that was not added answers no listing",
        recorder.list_reservations(lambda: url, 10000, url=url),
        None,
    )
    yield controller_id, url
    stop_controller(cluster, recorder, controller_id)


def is_ready(recorder, url):
    return recorder.read_path("health", url, "/readyz")["outcome"] == "OK"


def repeat_command(cluster, recorder, *arguments, first_result=None):
    """A change that a fault interrupts must succeed when it is repeated.

    A removal may instead get NOT_FOUND, but only after an attempt with an unknown outcome.
    """
    results = [first_result] if first_result else []

    def run_once():
        may_have_succeeded = any("OUTCOME_UNKNOWN" in each.stderr for each in results)
        results.append(cluster.run_command(*arguments, check=False))
        return results[-1].returncode == 0 or (
            arguments[0] == "remove-controller" and may_have_succeeded and "NOT_FOUND" in results[-1].stderr
        )

    recorder.record_expectation(
        f"{arguments[0]} succeeds", wait_until(run_once, 60), True, [each.stderr for each in results]
    )


def add_controller(cluster, recorder, controller_id):
    repeat_command(cluster, recorder, "add-controller", cluster.directory / controller_id / "config.json")


def remove_controller(cluster, recorder, controller_id, url):
    """The removed controller keeps running and getting requests; like a minority, it must decide none."""
    repeat_command(cluster, recorder, "remove-controller", controller_id)
    recorder.record_expectation(
        "a removed controller is not ready", wait_until(lambda: not is_ready(recorder, url), 30), True
    )
    start = get_time()
    time.sleep(2)
    recorder.record_event("minority", start=start, urls=[url])


def expect_members(recorder, url, expected_ids):
    """The controller at `url` must serve a complete listing, and then know the acknowledged members."""
    listing = wait_until(lambda: recorder.list_reservations(lambda: url, 10000, url=url), 60)
    status = recorder.read_path("status", url, "/v1/status")["reply"]
    recorder.record_expectation(
        "a member answers, and lists the members of the last change",
        [bool(listing), sorted(each["id"] for each in status.get("controllers", []))],
        [True, sorted(expected_ids)],
        url,
    )
