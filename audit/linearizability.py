"""Decides whether the operations on one reservation id have a legal sequential order.

The state of an id is None, or (source, destination, max_delay_us, bandwidth_mbps).
"""

UNKNOWN_OUTCOMES = ("OUTCOME_UNKNOWN", "NO_REPLY")
DECISIVE_OUTCOMES = ("OK", "NOT_FOUND", "ALREADY_EXISTS", "NO_PATH", "NO_CAPACITY", "REVISION_MISMATCH")
ILLEGAL = "illegal"


def get_value(fields):
    return fields["source"], fields["destination"], fields["max_delay_us"], fields["bandwidth_mbps"]


def apply_operation(state, event):
    """Returns the state after `event`, or ILLEGAL if its reply is impossible in `state`."""
    op, outcome = event["op"], event["outcome"]
    if outcome == "NOT_FOUND":
        # A reserve gets it if its request_id is cancelled, or created a reservation that is released.
        is_possible = op != "reserve" or event["request"].get("request_id")
        return state if state is None and is_possible else ILLEGAL
    if outcome == "ALREADY_EXISTS":
        return ILLEGAL if state in (None, get_value(event["request"])) else state
    if outcome in ("NO_PATH", "NO_CAPACITY", "REVISION_MISMATCH"):
        return state if (state is None) == (op == "reserve") else ILLEGAL
    if op == "reserve":
        result = get_value(event["request"])
        if state not in (None, result):
            return ILLEGAL
    elif state is None:
        return ILLEGAL
    elif op == "release":
        return None
    else:
        result = state if op == "get" else (*state[:3], event["request"]["bandwidth_mbps"])
    return ILLEGAL if outcome == "OK" and get_value(event["reply"]) != result else result


def find_violation(events):
    """Returns the first event whose reply no order explains, or None.

    A configuration is (state, pending operations already ordered, unknown writes already ordered).
    An unknown write may take effect at any time after its start, or never. Any other error must
    have no effect, so it is left out.
    """
    timeline = []
    for index, event in enumerate(events):
        if event["outcome"] in DECISIVE_OUTCOMES:
            timeline += [(event["start"], False, index), (event["end"], True, index)]
        elif event["outcome"] in UNKNOWN_OUTCOMES and event["op"] != "get":
            timeline.append((event["start"], False, index))
    configurations = {(None, frozenset()): [frozenset()]}
    pending = set()
    for _, is_reply, index in sorted(timeline):
        if not is_reply:
            pending.add(index)
            continue
        configurations = order_operation(configurations, events, pending, index)
        pending.remove(index)
        if not configurations:
            return events[index]
    return None


def order_operation(configurations, events, pending, target_index):
    """Returns the configurations reachable by ordering pending operations up to target_index."""
    queue = [(*key, used) for key, used_sets in configurations.items() for used in used_sets]
    visited, results = {}, {}
    for state, ordered, used in queue:
        ordered |= {
            index
            for index in pending - ordered
            if is_read_only(events[index]) and apply_operation(state, events[index]) != ILLEGAL
        }
        if target_index in ordered:
            add_minimal_set(results.setdefault((state, ordered - {target_index}), []), used)
        elif add_minimal_set(visited.setdefault((state, ordered), []), used):
            for index in pending - ordered - used:
                result = apply_operation(state, events[index])
                if result == ILLEGAL:
                    continue
                if events[index]["outcome"] in UNKNOWN_OUTCOMES:
                    queue.append((result, ordered, used | {index}))
                else:
                    queue.append((result, ordered | {index}, used))
    return results


def is_read_only(event):
    return event["outcome"] not in UNKNOWN_OUTCOMES and (event["op"] == "get" or event["outcome"] != "OK")


def add_minimal_set(sets, candidate):
    """Keeps only minimal sets: having ordered fewer unknown writes allows every continuation."""
    if any(each <= candidate for each in sets):
        return False
    sets[:] = [each for each in sets if not candidate <= each] + [candidate]
    return True
