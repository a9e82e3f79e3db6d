"""One function per promise. Each yields (holds, evidence) for every piece of evidence."""

import bisect
import collections
import itertools

import linearizability
import watches
from harness.topology import get_direction, index_directions
from paths import find_minimum_delay, has_disjoint_paths, list_path_directions, list_paths, sum_bookings

WRITES = ("reserve", "resize", "release")
MAX_AGE_MS = 500
# After this wait for a confirmation, a call may show freed bandwidth as retiring (docs/guarantees.md).
RELEASE_TIMEOUT_SECONDS = 1
HTTP_STATUSES = {
    "INVALID_ARGUMENT": (400, 405, 413),
    "NOT_FOUND": (404,),
    "ALREADY_EXISTS": (409,),
    "NO_PATH": (409,),
    "NO_CAPACITY": (409,),
    "OVERLOADED": (429,),
    "NO_QUORUM": (503,),
    "STALE_VIEW": (503,),
    "OUTCOME_UNKNOWN": (504,),
    "REVISION_MISMATCH": (409,),
    "UNAUTHENTICATED": (401,),
    "STALE_FENCE": (409,),
    "MATCH_CONFLICT": (409,),
}
GRPC_STATUSES = {
    "INVALID_ARGUMENT": "INVALID_ARGUMENT",
    "NOT_FOUND": "NOT_FOUND",
    "ALREADY_EXISTS": "ALREADY_EXISTS",
    "NO_PATH": "FAILED_PRECONDITION",
    "NO_CAPACITY": "FAILED_PRECONDITION",
    "OVERLOADED": "RESOURCE_EXHAUSTED",
    "NO_QUORUM": "UNAVAILABLE",
    "STALE_VIEW": "UNAVAILABLE",
    "OUTCOME_UNKNOWN": "DEADLINE_EXCEEDED",
    "REVISION_MISMATCH": "FAILED_PRECONDITION",
    "UNAUTHENTICATED": "UNAUTHENTICATED",
    "STALE_FENCE": "ABORTED",
    "MATCH_CONFLICT": "FAILED_PRECONDITION",
}
OWNER_OBSERVATIONS = ("owner", "owner_change", "master")
CHECKS = {}


def register_check(name):
    return lambda function: CHECKS.setdefault(name, function)


def select_events(events, *ops):
    return [event for event in events if event["op"] in ops and event["outcome"] == "OK"]


def group_events(events, get_key):
    groups = collections.defaultdict(list)
    for event in events:
        groups[get_key(event)].append(event)
    return groups.values()


def pair_with_maximum(events, get_version):
    """Pairs each event with the highest-version event that ended before it started."""
    events = sorted(events, key=lambda event: event["end"])
    ends = [event["end"] for event in events]
    maxima = list(itertools.accumulate(events, lambda a, b: max(a, b, key=get_version)))
    for event in events:
        if count := bisect.bisect_left(ends, event["start"]):
            yield maxima[count - 1], event


def is_within(event, interval):
    return interval["start"] < event["start"] and event["end"] < interval["end"]


def group_operations(events):
    """Returns the requests on each reservation id, whatever their outcomes."""
    return group_events(
        merge_attempts([event for event in events if event["op"] in (*WRITES, "get")]), lambda event: event["id"]
    )


def is_exclusive_write(event):
    return event.get("exclusive") and event["op"] in WRITES


def group_attempts(events):
    return group_events(filter(is_exclusive_write, events), lambda event: event["request"]["request_id"])


def merge_attempts(events):
    """Replaces the attempts of each `exclusive` write by one operation, which can take effect only once.

    The operation starts with the first attempt that may have taken effect, and has the outcome of the last one.
    """
    operations = list(itertools.filterfalse(is_exclusive_write, events))
    for attempts in group_attempts(events):
        attempts = [
            each
            for each in attempts
            if not each.get("repeated")
            and each["outcome"] in (*linearizability.DECISIVE_OUTCOMES, *linearizability.UNKNOWN_OUTCOMES)
        ]
        operations += [{**last, "start": attempts[0]["start"]} for last in attempts[-1:]]
    return operations


def get_version(reservation):
    return reservation["revision"], reservation["state"] == "INSTALLED"


def get_directions(events):
    return index_directions(select_events(events, "inventory")[0]["reply"])


def compare_listings(events, listings):
    """A reservation marked `permanent` is never changed, so every later listing must hold it."""
    writes = [event for event in select_events(events, "reserve") if event.get("permanent")]
    for listing in listings:
        values = {each["id"]: linearizability.get_value(each) for each in listing["reply"]["reservations"]}
        for write in writes:
            if write["end"] < listing["start"]:
                yield (
                    values.get(write["id"]) == linearizability.get_value(write["request"]),
                    {"missing": write, "listing_start": listing["start"]},
                )


@register_check("P1 acknowledged reservations survive")
def check_durability(events):
    return compare_listings(events, select_events(events, "listing"))


@register_check("P1 a write waits for the syncs of a majority")
def check_syncs(events):
    for interval in select_events(events, "slow_disks"):
        for write in select_events(events, "reserve"):
            if write.get("permanent") and is_within(write, interval):
                yield write["end"] - write["start"] >= interval["delay_seconds"], write


@register_check("P1 one leader per term, and no fork")
def check_leaders(events):
    leaders = {}
    for event in select_events(events, "status"):
        reply = event["reply"]
        yield not any("forked" in problem for problem in reply["problems"]), event
        if reply["leader"]:
            first = leaders.setdefault(reply["term"], reply["leader"])
            yield reply["leader"] == first, [first, event]


@register_check("P2 each reservation id is linearizable")
def check_linearizability(events):
    finals = [
        (listing, {each["id"]: each for each in listing["reply"]["reservations"]})
        for listing in select_events(events, "listing")
        if listing.get("final")
    ]
    for group in group_operations(events):
        reservation_id = group[0]["id"]
        for listing, contents in finals:
            group.append(
                {
                    **listing,
                    "op": "get",
                    "id": reservation_id,
                    "reply": contents.get(reservation_id),
                    "outcome": "OK" if reservation_id in contents else "NOT_FOUND",
                }
            )
        violation = linearizability.find_violation(group)
        for event in group:
            yield event is not violation, event


@register_check("P2 revisions and INSTALLED never go backwards")
def check_revisions(events):
    replies = select_events(events, "reserve", "resize", "get")
    replies += [
        {**page, "id": reservation["id"], "reply": reservation}
        for page in select_events(events, "page", "full_state")
        for reservation in page["reply"]["reservations"]
    ]
    # A running watch may lag behind a reply, but no later call may lag behind the watch.
    replies += [
        {**message, "start": 0, "id": reservation["id"], "reply": reservation}
        for message in select_events(events, "watch")
        for reservation in message["reply"]["changed"]
    ]
    for group in group_events(replies, lambda event: event["id"]):
        for earlier, later in pair_with_maximum(group, lambda event: get_version(event["reply"])):
            yield get_version(earlier["reply"]) <= get_version(later["reply"]), [earlier, later]


@register_check("P2 a link read shows each confirmed release and shrink")
def check_freed_links(events):
    for read in select_events(events, "links"):
        for link in read["reply"]["links"] if "expected_mbps" in read else []:
            if link["source"] == read["request"]["switch"]:
                is_late = read["end"] - read["write_start"] >= RELEASE_TIMEOUT_SECONDS
                yield link["reserved_mbps"] == read["expected_mbps"] and (is_late or not link["retiring_mbps"]), read


@register_check("P2 freed bandwidth causes no NO_CAPACITY")
def check_freed_capacity(events):
    for event in events:
        if event.get("must_fit") and event["status"]:
            yield event["outcome"] != "NO_CAPACITY", event


@register_check("P2 bookings never exceed capacity")
def check_capacity(events):
    directions = get_directions(events)
    for event in select_events(events, "links"):
        for link in event["reply"]["links"]:
            reserved, retiring = link["reserved_mbps"], link["retiring_mbps"]
            yield min(reserved, retiring) >= 0 and reserved + retiring <= link["capacity_mbps"], link
    for event in select_events(events, "page"):
        for direction, booked in sum_bookings(event["reply"]["reservations"]).items():
            if direction in directions:
                yield booked <= directions[direction]["capacity_mbps"], [direction, booked]


@register_check("P3 one owner per epoch")
def check_owner_uniqueness(events):
    owners = {}
    for event in select_events(events, *OWNER_OBSERVATIONS):
        reply = event["reply"]
        first = owners.setdefault((reply["switch"], reply["epoch"]), event)
        yield first["reply"]["controller"] == reply["controller"], [first, event]


@register_check("P1-P3 epochs never go backwards")
def check_epochs(events):
    for group in group_events(select_events(events, "owner"), lambda e: e["reply"]["switch"]):
        for earlier, later in pair_with_maximum(group, lambda event: event["reply"]["epoch"]):
            yield earlier["reply"]["epoch"] <= later["reply"]["epoch"], [earlier, later]


@register_check("P3 switches accept commands only from the newest epoch")
def check_fencing(events):
    for event in select_events(events, "command"):
        yield event["epoch"] is not None and event["epoch"] == event["newest_epoch"], event


@register_check("P4 replies are labeled and at most 500 ms old")
def check_age_labels(events):
    for event in select_events(events, "topology", "load"):
        yield 0 <= event["reply"].get("age_ms", -1) <= MAX_AGE_MS, event


def list_link_observations(events):
    """Yields (read, link, is up, changes of that link); changes alternate, starting with down."""
    changes = collections.defaultdict(list)
    for event in select_events(events, "network"):
        for direction in event["directions"]:
            changes[tuple(direction)].append(event)
    for read in select_events(events, "topology"):
        for link in read["reply"]["links"]:
            direction = get_direction(link)
            if link["state"] in ("UP", "DOWN") and direction in changes:
                yield read, direction, link["state"] == "UP", changes[direction]


@register_check("P4 link states are as new as their age label")
def check_age_truth(events):
    for read, direction, is_up, changes in list_link_observations(events):
        oldest_time = read["start"] - read["reply"]["age_ms"] / 1000
        change_count = sum(change["end"] < oldest_time for change in changes)
        if change_count == sum(change["start"] < read["end"] for change in changes):
            yield is_up == (change_count % 2 == 0), [direction, read]


@register_check("P4 an age includes the pause of its switch")
def check_paused_switch_ages(events):
    reads = select_events(events, "topology")
    for pause in select_events(events, "switch_pause"):
        for read in reads:
            if is_within(read, pause) and any(
                link["state"] == "UP" and pause["switch"] in (link["source"], link["target"])
                for link in read["reply"]["links"]
            ):
                yield read["reply"]["age_ms"] >= 1000 * (read["start"] - pause["start"]), [pause, read]


@register_check("P4 a session never goes backwards")
def check_sessions(events):
    seen_counts = collections.Counter()
    for read, direction, is_up, changes in list_link_observations(events):
        key = read["session"], direction
        seen_counts[key] += is_up != (seen_counts[key] % 2 == 0)
        started_count = sum(change["start"] < read["end"] for change in changes)
        yield seen_counts[key] <= started_count, [direction, read]
        seen_counts[key] = min(seen_counts[key], started_count)
    # A switch failure resets its counters. Without fault records, any switch may have failed.
    changes = select_events(events, "network")
    failed_switches = {change["switch"] for change in changes if change["port"] is None}
    byte_counts = {}
    for read in select_events(events, "load") if changes else []:
        for link in read["reply"]["links"]:
            key = read["session"], get_direction(link)
            if link["source"] not in failed_switches:
                yield link["transmitted_bytes"] >= byte_counts.get(key, 0), [key, read]
                byte_counts[key] = link["transmitted_bytes"]


@register_check("P4 an inventory age includes each missed change")
def check_inventory_ages(events):
    """A `missed_change` lasts from the reply to an inventory change until `urls` are reconnected."""
    for interval in select_events(events, "missed_change"):
        for read in select_events(events, "topology", "load"):
            if read["url"] in interval["urls"] and is_within(read, interval):
                yield read["reply"].get("inventory_age_ms", 0) >= 1000 * (read["start"] - interval["start"]), read


@register_check("P5 a minority decides no write")
def check_minority(events):
    for interval in select_events(events, "minority"):
        for event in events:
            if event["op"] in WRITES and event["url"] in interval["urls"] and is_within(event, interval):
                yield event["outcome"] not in linearizability.DECISIVE_OUTCOMES, event


@register_check("P5 a minority changes no owner")
def check_minority_owners(events):
    """Each owner that a minority shows to a client or a switch must be one that the other side showed."""
    observations = [event for event in events if event["op"] in OWNER_OBSERVATIONS]
    # A majority that is paused or restarting may not show an owner that was committed before the partition.
    for interval in [each for each in select_events(events, "minority") if not each.get("is_majority_faulty")]:
        committed = [
            event["reply"]
            for event in observations
            if event["outcome"] == "OK" and event["url"] not in interval["urls"] and event["end"] < interval["end"]
        ]
        for event in observations:
            if event["url"] in interval["urls"] and is_within(event, interval):
                yield event["outcome"] != "OK" or event["reply"] in committed, event


@register_check("P6 an old or empty disk catches up before it answers")
def check_catch_up(events):
    listings = select_events(events, "listing")
    for restart in select_events(events, "rollback"):
        later = [
            listing
            for listing in listings
            if listing.get("url") == restart["url"] and listing["start"] > restart["start"]
        ]
        yield from compare_listings(events, later[:3])


@register_check("API an abandoned write undoes no later write")
def check_abandoned_writes(events):
    """An `abandoned` write waited on a paused or cut-off controller until a later write had completed."""
    ids = {event["id"] for event in events if event.get("abandoned")}
    return check_linearizability(
        [
            event
            for event in events
            if not event.get("abandoned") and (event["op"] == "listing" or event.get("id") in ids)
        ]
    )


@register_check("API a reserve with a definite error never appears")
def check_definite_errors(events):
    """Covers the ids whose reserves all got a retryable error."""
    observed_ids = {event["id"] for event in select_events(events, "resize", "release", "get")}
    observed_ids |= {each["id"] for page in select_events(events, "page") for each in page["reply"]["reservations"]}
    observed_ids |= {each["id"] for message in select_events(events, "watch") for each in message["reply"]["changed"]}
    for reserves in group_events([event for event in events if event["op"] == "reserve"], lambda event: event["id"]):
        if all(each["outcome"] in ("OVERLOADED", "NO_QUORUM", "STALE_VIEW", "STALE_FENCE") for each in reserves):
            yield reserves[0]["id"] not in observed_ids, reserves


@register_check("API a repeated request_id keeps its outcome")
def check_repeated_writes(events):
    """That the repetition has no effect follows from check_linearizability, which omits it."""
    for attempts in group_attempts(events):
        original = next((each for each in attempts if each["outcome"] == "OK" and not each.get("repeated")), None)
        for event in attempts:
            if not event.get("repeated") or event["outcome"] not in linearizability.DECISIVE_OUTCOMES:
                continue
            if event["op"] != "release":
                yield event["outcome"] in ("OK", "NOT_FOUND"), [original, event]
                continue
            is_late = event["end"] - original["first_start"] >= RELEASE_TIMEOUT_SECONDS
            yield (
                event["outcome"] == "OK" and (is_late or event["reply"]["confirmed"] >= original["reply"]["confirmed"]),
                [original, event],
            )


@register_check("API the only writer of an id gets no REVISION_MISMATCH")
def check_exclusive_revisions(events):
    """No exclusive link fails, so only the conversion of a path to segments changes a revision between two writes."""
    for write in filter(is_exclusive_write, events):
        if write["request"].get("expected_revision") and write["outcome"] in linearizability.DECISIVE_OUTCOMES:
            later_causes = {
                cause
                for revision, _, cause in write.get("history", [])
                if revision > write["request"]["expected_revision"]
            }
            yield write["outcome"] != "REVISION_MISMATCH" or later_causes == {"MAINTENANCE"}, write


def get_unversioned_fields(reservation):
    return {**reservation, "revision": None, "state": None, "faults": None}


@register_check("API expected_revision admits only that revision")
def check_expected_revisions(events):
    """Needs ids whose reserves are never repeated, so that max_delay_us identifies one reservation."""
    for group in group_operations(events):
        observations = select_events(group, "reserve", "resize", "get")
        winners = {}
        for write in group:
            if not (expected := write["request"].get("expected_revision")):
                if write["outcome"] == "REVISION_MISMATCH":
                    yield False, write
                continue
            equal = [each for each in observations if each["reply"]["revision"] == expected]
            if write["outcome"] == "REVISION_MISMATCH":
                yield (
                    not (
                        any(each["end"] < write["start"] for each in equal)
                        and any(each["start"] > write["end"] for each in equal)
                    ),
                    write,
                )
            elif write["outcome"] == "OK":
                yield winners.setdefault(expected, write) is write, [winners[expected], write]
                successors = [each["reply"] for each in observations if each["reply"]["revision"] > expected]
                if write["op"] == "resize":
                    # A restoration may add revisions between the resize and its reply.
                    yield (
                        write["reply"]["revision"] > expected
                        and all(
                            each["bandwidth_mbps"] == write["request"]["bandwidth_mbps"]
                            for each in successors
                            if each["revision"] <= write["reply"]["revision"]
                        ),
                        write,
                    )
                else:
                    identities = {each["reply"]["max_delay_us"] for each in equal}
                    yield not any(each["max_delay_us"] in identities for each in successors), write
                yield (
                    not any(
                        each["reply"]["revision"] > expected and each["end"] < write["start"] for each in observations
                    ),
                    write,
                )


@register_check("API a cancelled reserve has no effect")
def check_cancellations(events):
    """Needs ids whose reserves all have the cancelled request_id."""
    final_ids = {
        each["id"]
        for listing in select_events(events, "listing")
        if listing.get("final")
        for each in listing["reply"]["reservations"]
    }
    for group in group_operations(events):
        for release in group:
            if release["request"].get("cancel_request_id") and release["outcome"] in ("OK", "NOT_FOUND"):
                yield release["id"] not in final_ids, release
                for event in group:
                    if event["start"] > release["end"]:
                        yield event["outcome"] != "OK", [release, event]


@register_check("API a reserve gets NOT_FOUND only after a release")
def check_refused_reserves(events):
    """The release must have cancelled its request_id, or have followed another attempt with it."""
    possible_outcomes = ("OK", *linearizability.UNKNOWN_OUTCOMES)
    for group in group_operations(events):
        for reserve in group:
            if reserve["op"] == "reserve" and reserve["outcome"] == "NOT_FOUND":
                request_id = reserve["request"].get("request_id", 0)
                earlier = [each for each in group if each["start"] < reserve["end"]]
                is_cancelled = any(
                    each["request"].get("cancel_request_id") == request_id
                    and each["outcome"] in (*possible_outcomes, "NOT_FOUND")
                    for each in earlier
                )
                writes = [each for each in earlier if each["outcome"] in possible_outcomes]
                yield (
                    is_cancelled
                    or (
                        any(each["request"].get("request_id") == request_id for each in writes)
                        and any(each["op"] == "release" for each in writes)
                    ),
                    reserve,
                )


@register_check("API a revoked token is refused")
def check_revocations(events):
    revocations = {event["id"]: event for event in select_events(events, "revoke_token")}
    for event in events:
        revocation = revocations.get(event.get("token_name"))
        if revocation and revocation["end"] < event["start"] and event["status"]:
            yield event["outcome"] in ("UNAUTHENTICATED", "NO_QUORUM"), [event, revocation]


@register_check("API a resumed watch has no gap")
def check_watch_gaps(events):
    """A watcher with a complete state holds every permanent reservation up to the highest revision that it has seen.

    A full state also includes the revisions that were acknowledged before its stream started.
    """
    reserves = [event for event in select_events(events, "reserve") if event.get("permanent")]
    writes = sorted((event["reply"] for event in reserves), key=lambda reply: reply["revision"])
    for messages in group_events(select_events(events, "watch"), lambda event: event["watcher"]):
        reservations, checked_count, highest_revision = {}, 0, 0
        for event in messages:
            watches.apply_message(reservations, event["reply"])
            included = event["reply"]["changed"]
            if event["reply"]["reset"]:
                checked_count = 0
                included = included + [each["reply"] for each in reserves if each["end"] < event["stream_start"]]
            highest_revision = max([highest_revision, *(each["revision"] for each in included)])
            while (
                event["reply"]["resume_index"]
                and checked_count < len(writes)
                and writes[checked_count]["revision"] <= highest_revision
            ):
                yield writes[checked_count]["id"] in reservations, [writes[checked_count], event["url"], event["end"]]
                checked_count += 1


@register_check("API replies and watches agree on each revision")
def check_revision_values(events):
    replies = [event["reply"] for event in select_events(events, "reserve", "resize", "get")]
    replies += [each for event in select_events(events, "watch") for each in event["reply"]["changed"]]
    for first, *others in group_events(replies, lambda reply: (reply["id"], reply["revision"])):
        for reply in others:
            yield get_unversioned_fields(reply) == get_unversioned_fields(first), [first, reply]


@register_check("API a watch never goes backwards")
def check_watch_order(events):
    versions = {}
    for event in select_events(events, "watch"):
        for reservation in event["reply"]["changed"]:
            key = event["watcher"], reservation["id"]
            yield get_version(reservation) >= versions.get(key, (0, False)), [reservation, event["url"], event["end"]]
            versions[key] = get_version(reservation)


@register_check("API paths are connected and within max_delay_us")
def check_paths(events):
    directions = get_directions(events)
    for event in select_events(events, "reserve", "resize", "get"):
        for reply in list_paths(event["reply"]):
            path = reply["path"]
            if reply["state"] == "DOWN":
                yield not path, event
                continue
            links = [directions.get(each) for each in list_path_directions(reply)]
            switches = [hop["switch"] for hop in path]
            yield (
                (
                    bool(links)
                    and None not in links
                    and len(set(switches)) == len(switches)
                    and (switches[0], switches[-1]) == (reply["source"], reply["destination"])
                    and all(
                        (link["target"], link["target_port"]) == (hop["switch"], hop["in_port"])
                        for link, hop in zip(links, path[1:])
                    )
                    and sum(link["delay_us"] for link in links) == reply["delay_us"] <= reply["max_delay_us"]
                ),
                event,
            )


@register_check("API a standby path shares no link or transit switch")
def check_standby_paths(events):
    for event in select_events(events, "reserve", "resize", "get"):
        path, standby = event["reply"]["path"], event["reply"].get("standby_path")
        if path and standby:
            yield (
                (
                    path[0]["out_port"] != standby[0]["out_port"]
                    and not {hop["switch"] for hop in path[1:-1]} & {hop["switch"] for hop in standby}
                ),
                event,
            )


@register_check("API NO_PATH means that no path meets the bound")
def check_no_path(events):
    changes = select_events(events, "network")
    directions = get_directions(events)
    # Without fault records, any link may have been down.
    for event in events if changes else []:
        if event["op"] == "reserve" and event["outcome"] == "NO_PATH":
            # A failure excuses a refusal until the view has aged out and damping has ended.
            excluded = {
                tuple(direction)
                for down, up in zip(changes[::2], changes[1::2])
                if down["start"] < event["end"] and event["start"] < up["end"] + 9
                for direction in down["directions"]
            }
            request = event["request"]
            links = [link for key, link in directions.items() if key not in excluded]
            ends = request["source"], request["destination"]
            if request.get("protection") == "STANDBY":
                yield not has_disjoint_paths(links, *ends, request["max_delay_us"]), event
            else:
                yield find_minimum_delay(links, *ends) > request["max_delay_us"], event


@register_check("API a listing has each permanent reservation once")
def check_paging(events):
    permanent_ids = {event["id"] for event in events if event.get("permanent")}
    for listing in select_events(events, "listing"):
        ids = [each["id"] for each in listing["reply"]["reservations"] if each["id"] in permanent_ids]
        yield len(ids) == len(set(ids)), {"listing_start": listing["start"]}


@register_check("API errors have a documented reason, status and message")
def check_errors(events):
    for event in events:
        if event.get("status", 0) not in (0, 200, "OK") and event["op"] != "health":
            statuses = (*HTTP_STATUSES.get(event["outcome"], ()), GRPC_STATUSES.get(event["outcome"]))
            yield event["status"] in statuses and bool(event["reply"].get("message")), event


@register_check("API a healthy cluster sends complete replies")
def check_replies(events):
    """Skips timeouts, which a busy machine can cause, and connections that an earlier fault may have closed."""
    requests = [event for event in events if "status" in event]
    for interval in select_events(events, "healthy"):
        for event in requests:
            if event["url"] not in interval["urls"] or not is_within(event, interval):
                continue
            if event["outcome"] not in ("NO_REPLY", "NOT_SENT"):
                yield True, event
            elif not event["timed_out"] and event["connection_time"] > interval["start"]:
                yield False, event


@register_check("API quorums of strong classes intersect")
def check_quorums(events):
    for event in select_events(events, "quorums"):
        for quorum in event["reply"]["quorums"]:
            if quorum["class"] in ("reservation", "ownership"):
                count, write_quorum = event["controller_count"], quorum["write_quorum"]
                yield 2 * write_quorum > count < write_quorum + quorum["read_quorum"], quorum


@register_check("Probes and final state match their expected values")
def check_expectations(events):
    for event in select_events(events, "expectation"):
        yield event["actual"] == event["expected"], event


def run_checks(events):
    """Returns {check name: (evidence count, violations)}. The events of each `cluster` form one history."""
    results = {}
    histories = group_events(events, lambda event: event.get("cluster"))
    for name, check in CHECKS.items():
        evidence_count, violations = 0, []
        for holds, evidence in itertools.chain.from_iterable(map(check, histories)):
            evidence_count += 1
            if not holds:
                violations.append(evidence)
        results[name] = evidence_count, violations
    return results
