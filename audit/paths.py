"""The bookings of paths, and a shortest-path oracle that is independent of the product."""

import heapq


def list_path_directions(reservation):
    return [(hop["switch"], hop["out_port"]) for hop in reservation["path"][:-1]]


def list_reverse_directions(reservation):
    """Returns the link directions of the reverse path, or none for a one-way reservation."""
    hops = reservation["path"][:0:-1] if reservation.get("bidirectional") else []
    return [(hop["switch"], hop["in_port"]) for hop in hops]


def list_paths(reservation):
    """Returns the reservation, and if it has a standby path, a copy whose path is that one."""
    if not reservation.get("standby_path"):
        return [reservation]
    return [
        reservation,
        {**reservation, "path": reservation["standby_path"], "delay_us": reservation["standby_delay_us"]},
    ]


def sum_bookings(reservations):
    bookings = {}
    for reservation in [each for original in reservations for each in list_paths(original)]:
        for direction in list_path_directions(reservation) + list_reverse_directions(reservation):
            bookings[direction] = bookings.get(direction, 0) + reservation["bandwidth_mbps"]
    return bookings


def find_minimum_delay(links, source, destination):
    """Returns the minimum delay over the directed links, or infinity without a path."""
    outgoing = {}
    for link in links:
        outgoing.setdefault(link["source"], []).append(link)
    queue, visited = [(0, source)], set()
    while queue:
        delay_us, switch = heapq.heappop(queue)
        if switch == destination:
            return delay_us
        if switch not in visited:
            visited.add(switch)
            for link in outgoing.get(switch, []):
                heapq.heappush(queue, (delay_us + link["delay_us"], link["target"]))
    return float("inf")


def generate_paths(links, source, destination, max_delay_us):
    """Yields each loop-free list of directed links that meets `max_delay_us`. Only for small networks."""
    if source == destination:
        yield []
        return
    remaining = [link for link in links if source not in (link["source"], link["target"])]
    for link in links:
        if link["source"] == source and link["delay_us"] <= max_delay_us:
            for rest in generate_paths(remaining, link["target"], destination, max_delay_us - link["delay_us"]):
                yield [link, *rest]


def has_disjoint_paths(links, source, destination, max_delay_us):
    """Returns whether two paths that share no link or transit switch meet `max_delay_us`."""
    for path in generate_paths(links, source, destination, max_delay_us):
        transit_switches = {link["target"] for link in path[:-1]}
        others = [link for link in links if link not in path and link["target"] not in transit_switches]
        if find_minimum_delay(others, source, destination) <= max_delay_us:
            return True
    return False
