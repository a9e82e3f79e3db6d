"""The audit's topology, and a shortest-path oracle that is independent of the product."""

import heapq
import random


def create_topology(seed, switch_count=14):
    """Returns a ring with chords and one parallel link, in three regions, as node-link JSON."""
    generator = random.Random(seed)
    nodes = [{"id": f"s{index}", "dpid": index + 1, "region": f"region{index * 3 // switch_count}"}
             for index in range(switch_count)]
    pairs = [(index, (index + 1) % switch_count) for index in range(switch_count)] + [(0, 1)]
    pairs += [generator.sample(range(switch_count), 2) for _ in range(switch_count // 2)]
    port_counts = [0] * switch_count
    links = []
    for source, target in pairs:
        port_counts[source] += 1
        port_counts[target] += 1
        links.append({"source": f"s{source}", "target": f"s{target}",
                      "source_port": port_counts[source], "target_port": port_counts[target],
                      "capacity_mbps": generator.choice([1000, 2000, 4000]),
                      "delay_us": generator.randint(100, 900)})
    return {"nodes": nodes, "links": links}


def get_direction(link):
    """A direction of a link is identified by its transmitting (switch, port)."""
    return link["source"], link["source_port"]


def reverse_link(link):
    return {**link, "source": link["target"], "source_port": link["target_port"],
            "target": link["source"], "target_port": link["source_port"]}


def index_directions(topology):
    return {get_direction(each): each
            for link in topology["links"] for each in (link, reverse_link(link))}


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
    return [reservation, {**reservation, "path": reservation["standby_path"], "delay_us": reservation["standby_delay_us"]}]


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
