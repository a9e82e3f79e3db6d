"""Topologies as node-link JSON, and the directions of their links."""

import collections

REGIONS = ["region0", "region1", "region2"]


def create_topology(regions_by_switch, links):
    """Each of `links` is (source, target, capacity_mbps, delay_us). Ports and dpids are numbered from 1."""
    port_counts = collections.Counter()
    topology = {
        "nodes": [
            {"id": switch, "dpid": index + 1, "region": region}
            for index, (switch, region) in enumerate(regions_by_switch.items())
        ],
        "links": [],
    }
    for source, target, capacity_mbps, delay_us in links:
        port_counts.update((source, target))
        topology["links"].append(
            {
                "source": source,
                "target": target,
                "source_port": port_counts[source],
                "target_port": port_counts[target],
                "capacity_mbps": capacity_mbps,
                "delay_us": delay_us,
            }
        )
    return topology


def create_ring_with_chords(generator, switch_count=14):
    """Returns a ring with random chords and one parallel link, in three regions."""
    pairs = [(index, (index + 1) % switch_count) for index in range(switch_count)] + [(0, 1)]
    pairs += [generator.sample(range(switch_count), 2) for _ in range(switch_count // 2)]
    return create_topology(
        {f"s{index}": REGIONS[index * 3 // switch_count] for index in range(switch_count)},
        [
            (f"s{source}", f"s{target}", generator.choice([1000, 2000, 4000]), generator.randint(100, 900))
            for source, target in pairs
        ],
    )


def get_direction(link):
    """A direction of a link is identified by its transmitting (switch, port)."""
    return link["source"], link["source_port"]


def reverse_link(link):
    return {
        **link,
        "source": link["target"],
        "source_port": link["target_port"],
        "target": link["source"],
        "target_port": link["source_port"],
    }


def index_directions(topology):
    return {get_direction(each): each for link in topology["links"] for each in (link, reverse_link(link))}
