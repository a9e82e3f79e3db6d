// The inventory as a tree of groups, so that no level of the map grows with the network.
// The children of the root are the regions. A group is divided when it is first opened.

// The most children of one group that fit the map with their labels.
const MAX_SWITCH_COUNT = 48;
const MAX_GROUP_COUNT = 17;
const MAX_SWEEP_COUNT = 10;

// One step of the Louvain method: moves each node to the adjacent community that raises the modularity
// most. adjacency[node] maps a neighbor to a weight. Returns the community of each node, densely numbered.
function assignCommunities(adjacency) {
  const degrees = adjacency.map((neighbors) => neighbors.values().reduce((sum, weight) => sum + weight, 0));
  const totalDegree = Math.max(1, degrees.reduce((sum, degree) => sum + degree, 0));
  const communities = adjacency.map((_, node) => node);
  const communityDegrees = [...degrees];
  for (let sweep = 0, hasMoved = true; hasMoved && sweep < MAX_SWEEP_COUNT; sweep++) {
    hasMoved = false;
    adjacency.forEach((neighbors, node) => {
      const weights = new Map();
      neighbors.forEach((weight, other) => other === node || addWeight(weights, communities[other], weight));
      const getGain = (community) => (weights.get(community) ?? 0) - (communityDegrees[community] * degrees[node]) / totalDegree;
      communityDegrees[communities[node]] -= degrees[node];
      const best = weights.keys().reduce((first, second) => getGain(second) > getGain(first) ? second : first, communities[node]);
      hasMoved ||= best !== communities[node];
      communities[node] = best;
      communityDegrees[best] += degrees[node];
    });
  }
  const numbers = new Map([...new Set(communities)].map((community, number) => [community, number]));
  return communities.map((community) => numbers.get(community));
}

function addWeight(weights, key, weight) {
  weights.set(key, (weights.get(key) ?? 0) + weight);
}

// While there are too many parts, joins the smallest to the neighbor that it has most links to, unless
// the result would be over twice the size of an even share.
function mergeSmallParts(parts, graph) {
  const maxLength = (2 * parts.flat().length) / MAX_GROUP_COUNT;
  const owners = [...parts.keys()];
  const findOwner = (node) => owners[node] === node ? node : findOwner(owners[node]);
  let count = parts.length;
  for (const node of [...parts.keys()].sort((first, second) => parts[first].length - parts[second].length)) {
    const owner = [...graph[node]].sort(([, first], [, second]) => second - first).map(([other]) => findOwner(other))
      .find((other) => other !== node && parts[other].length + parts[node].length <= maxLength);
    if (count > MAX_GROUP_COUNT && owner !== undefined) {
      [parts[owner], owners[node]] = [parts[owner].concat(parts[node]), owner];
      count--;
    }
  }
  return parts.filter((_, node) => owners[node] === node);
}

// Returns the nodes of each densely connected part, such as a metro area or a pod.
function findCommunities(adjacency) {
  let parts = adjacency.map((_, node) => [node]);
  for (let graph = adjacency; ;) {
    const communities = assignCommunities(graph);
    const merged = [...Map.groupBy(parts, (_, node) => communities[node]).values()].map((members) => members.flat());
    if (merged.length === parts.length) {
      return mergeSmallParts(parts, graph);
    }
    const coarse = merged.map(() => new Map());
    graph.forEach((neighbors, node) => neighbors.forEach((weight, other) => addWeight(coarse[communities[node]], communities[other], weight)));
    [graph, parts] = [coarse, merged];
  }
}

// Returns at most MAX_GROUP_COUNT runs of consecutive elements.
function splitEvenly(elements, minLength) {
  const length = Math.max(minLength, Math.ceil(elements.length / MAX_GROUP_COUNT));
  return [...Map.groupBy(elements, (_, index) => Math.floor(index / length)).values()];
}

// A switch is a group too, with isSwitch and one member.
class Group {
  #children = null;

  constructor(network, parent, name, members, isSwitch = false) {
    Object.assign(this, { network, parent, name, members, isSwitch });
  }

  // From the root down to this group.
  listAncestors() {
    return [...this.parent?.listAncestors() ?? [], this];
  }

  getChildren() {
    return this.#children ??= this.#divide();
  }

  #divide() {
    const { network, members } = this;
    const createGroup = (name, part) => new Group(network, this, name, part);
    const createSwitch = (index) => new Group(network, this, network.switches[index].id, [index], true);
    const regions = [...Map.groupBy(members, (index) => network.switches[index].region)];
    if (regions.length > 1) {
      return splitEvenly(regions, 1).map((run) =>
        createGroup(run.length === 1 ? run[0][0] : `${run[0][0]} to ${run.at(-1)[0]}`, run.flatMap(([, part]) => part)));
    }
    if (members.length <= MAX_SWITCH_COUNT) {
      return members.map(createSwitch);
    }
    const positions = new Map(members.map((index, position) => [index, position]));
    const adjacency = members.map((index) => {
      const neighbors = new Map();
      network.listNeighbors(index).forEach((other) => positions.has(other) && addWeight(neighbors, positions.get(other), 1));
      return neighbors;
    });
    const communities = findCommunities(adjacency).map((part) => part.map((position) => members[position]));
    // A star or a clique is one community.
    const parts = communities.length === 1 ? splitEvenly(members, MAX_SWITCH_COUNT) : splitEvenly(communities, 1).map((run) => run.flat());
    return parts.map((part) => part.length === 1 ? createSwitch(part[0]) : createGroup(network.switches[network.findBusiestSwitch(part)].id, part));
  }
}

export class Network {
  constructor({ nodes, links }) {
    this.switches = nodes;
    this.indexesById = new Map(nodes.map((node, index) => [node.id, index]));
    this.linksBySwitch = nodes.map(() => []);
    for (const link of links) {
      link.sourceIndex = this.indexesById.get(link.source);
      link.targetIndex = this.indexesById.get(link.target);
      this.linksBySwitch[link.sourceIndex].push(link);
      this.linksBySwitch[link.targetIndex].push(link);
    }
    this.root = new Group(this, null, "Network", [...nodes.keys()]);
  }

  listNeighbors(index) {
    return this.linksBySwitch[index].map((link) => link.sourceIndex === index ? link.targetIndex : link.sourceIndex);
  }

  findBusiestSwitch(indexes) {
    return indexes.reduce((first, second) => this.linksBySwitch[second].length > this.linksBySwitch[first].length ? second : first);
  }

  findLink(switchId, port) {
    return this.linksBySwitch[this.indexesById.get(switchId)]?.find((link) =>
      (link.source === switchId && link.source_port === port) || (link.target === switchId && link.target_port === port));
  }

  // Returns the smallest group that contains all of these switches, and is no switch.
  findCommonGroup(indexes) {
    for (let group = this.root; ;) {
      const child = group.getChildren().find(({ members }) => members.includes(indexes[0]));
      if (!child || child.isSwitch || !indexes.every((index) => child.members.includes(index))) {
        return group;
      }
      group = child;
    }
  }

  // Returns what the map shows of focus: its children, and the largest groups outside it that they have
  // links to. groupsBySwitch has the one group that stands for each switch.
  createLevel(focus) {
    const groupsBySwitch = new Array(this.switches.length);
    for (const group of focus.listAncestors().flatMap((ancestor) => ancestor.getChildren())) {
      group.members.forEach((index) => { groupsBySwitch[index] = group; });
    }
    const numbers = new Map(focus.getChildren().map((child, number) => [child, number]));
    const getNumber = (group) => numbers.get(group) ?? numbers.set(group, numbers.size).get(group);
    const bundles = new Map();
    for (const index of focus.members) {
      for (const link of this.linksBySwitch[index]) {
        const [source, target] = [groupsBySwitch[link.sourceIndex], groupsBySwitch[link.targetIndex]];
        if (source !== target && (link.sourceIndex === index || source.parent !== focus)) {
          const ends = [getNumber(source), getNumber(target)].sort((first, second) => first - second);
          const key = ends.join();
          (bundles.get(key) ?? bundles.set(key, { ends, links: [] }).get(key)).links.push(link);
        }
      }
    }
    return { focus, groups: [...numbers.keys()], bundles: [...bundles.values()], groupsBySwitch };
  }
}
