// The map: one level of the network at a time, with the failed links and the selected paths on it.
import cytoscape from "./cytoscape.js";
import { fetchJson, formatPath } from "./api.js";
import { createAction, createElement, formatCount, formatLink, formatNumber, getElement, updateChildren } from "./elements.js";
import { arrangeNodes, arrangePath, createStyle, getDiameter } from "./layout.js";
import { Network } from "./network.js";

const INVENTORY_TIMEOUT_MILLIS = 120_000;
const EVENT_PAGE_SIZE = 300;
const GRAPH_EVENT_KINDS = /^(INVENTORY_LOADED|(SWITCH|LINK)_(ADDED|REMOVED)|SWITCH_CHANGED)$/;

const graph = cytoscape({
  container: getElement("map-canvas"), style: createStyle(), minZoom: 0.3, maxZoom: 6,
  autoungrabify: true, autounselectify: true, boxSelectionEnabled: false,
});

let network = null;
// The number of the last event that network is known to include.
let lastEventNumber = 0;
let level = null;
let failedLinks = [];
// Lists of hops, by "current", "standby" and "previous".
let paths = {};
let markedSwitchId = null;
let drains = [];
let listener = null;

const getNodeId = (number) => `group-${number}`;

// Inside a region, its name at the start of an id only takes space.
function formatName(group) {
  const prefix = `${network.switches[level.focus.members[0]]?.region}-`;
  return level.focus.parent && group.name.startsWith(prefix) && group.name !== prefix ? group.name.slice(prefix.length) : group.name;
}

function formatLabel(group) {
  return group.isSwitch ? formatName(group) : `${formatName(group)}\n${formatCount(group.members.length, "switch", "switches")}`;
}

function showGroup(focus) {
  const startMillis = performance.now();
  level = network.createLevel(focus);
  graph.elements().remove();
  const childCount = focus.getChildren().length;
  graph.add([
    ...level.groups.map((group, number) => ({
      data: { id: getNodeId(number), label: formatLabel(group), diameter: getDiameter(group, number < childCount, childCount) },
      scratch: { _group: group },
      classes: [group.isSwitch ? "switch" : "group", number < childCount ? "inside" : "outside"],
    })),
    ...level.bundles.map(({ ends, links }) => ({
      data: { source: getNodeId(ends[0]), target: getNodeId(ends[1]), width: Math.min(3, 0.8 + Math.log2(links.length) / 3), label: "" },
      scratch: { _links: links },
      classes: ["bundle", ends[1] < childCount ? "inside" : "outside"],
    }))]);
  arrangeNodes(graph);
  updateChildren("breadcrumbs", ...focus.listAncestors().map((group, depth) => createAction("ancestor", depth, formatName(group))));
  updateChildren("map-children", createElement("option", { value: "" }, "Open\u2026"),
    ...focus.getChildren().map((child, number) => createElement("option", { value: number }, child.name)));
  drawFailures();
  drawPaths();
  performance.measure("show-group", { start: startMillis });
}

function drawFailures() {
  const failed = new Set(failedLinks.map((link) => network.findLink(link.source, link.source_port)).filter(Boolean));
  const innerLinks = Map.groupBy(failed, (link) => {
    const group = level.groupsBySwitch[link.sourceIndex];
    return group === level.groupsBySwitch[link.targetIndex] ? group : null;
  });
  const failedEnds = new Set([...failed].flatMap((link) => [link.sourceIndex, link.targetIndex]));
  const groupSwitches = (indexes) => Map.groupBy(indexes, (index) => level.groupsBySwitch[index]);
  const isolatedSwitches = groupSwitches([...failedEnds].filter((index) => network.linksBySwitch[index].every((link) => failed.has(link))));
  const drainedSwitches = groupSwitches(drains.filter(({ port }) => port === 0).map((drain) => network.indexesById.get(drain.switch)));
  graph.batch(() => {
    graph.edges(".bundle").forEach((edge) => {
      const links = edge.scratch("_links");
      const downLinks = links.filter((link) => failed.has(link));
      edge.scratch("_downLinks", downLinks).toggleClass("failed", downLinks.length > 0)
        .data("label", downLinks.length > 0 && links.length > 1 ? `${downLinks.length} of ${links.length} down` : "");
    });
    graph.nodes(".inside, .outside").forEach((node) => {
      const group = node.scratch("_group");
      const [linkCount, isolatedCount, drainedCount] = [innerLinks, isolatedSwitches, drainedSwitches].map((map) => map.get(group)?.length ?? 0);
      const formatSwitches = (count, state) => count > 0 && (group.isSwitch ? state : `${formatCount(count, "switch", "switches")} ${state}`);
      node.toggleClass("failed", linkCount + isolatedCount > 0).toggleClass("drained", drainedCount > 0)
        .toggleClass("marked", group.isSwitch && group.name === markedSwitchId)
        .data("label", [formatLabel(group), linkCount > 0 && `${formatCount(linkCount, "link")} down`,
          formatSwitches(isolatedCount, "isolated"), formatSwitches(drainedCount, "drained")].filter(Boolean).join("\n"));
    });
  });
}

// A switch inside a shown group becomes a small node within that group's circle.
function drawPaths() {
  graph.elements(".path").remove();
  graph.nodes().removeClass("on-current on-standby on-previous");
  const nodesByGroup = new Map(graph.nodes().map((node) => [node.scratch("_group"), node]));
  for (const [kind, hops] of Object.entries(paths)) {
    const stops = hops.map((hop) => ({ id: hop.switch, node: nodesByGroup.get(level.groupsBySwitch[network.indexesById.get(hop.switch)]) }));
    const positions = arrangePath(stops.map(({ node }) => node), kind);
    const nodeIds = stops.map(({ id, node }, index) => {
      if (!node?.is(".group.inside")) {
        return node?.addClass(`on-${kind}`).id();
      }
      const nodeId = `hop-${network.indexesById.get(id)}`;
      if (graph.getElementById(nodeId).empty()) {
        const position = positions[index];
        const [labelX, labelY] = [node.position("x") - position.x, node.position("y") - node.height() / 2 + 3 - position.y];
        graph.add({ data: { id: nodeId, label: id, labelX, labelY }, position, classes: ["path", kind, index === 0 || index === stops.length - 1 ? "end" : "transit"] });
      }
      return nodeId;
    });
    nodeIds.slice(1).forEach((target, index) => {
      const source = nodeIds[index];
      if (source && target && source !== target && graph.getElementById(source).edgesTo(`#${target}`).filter(".path").empty()) {
        graph.add({ data: { source, target }, classes: ["path", kind] });
      }
    });
  }
}

function focusSwitches(ids) {
  const indexes = ids.map((id) => network.indexesById.get(id)).filter((index) => index !== undefined);
  if (indexes.length > 0) {
    getElement("map-note").textContent = "";
    showGroup(network.findCommonGroup(indexes));
  }
  return indexes.length > 0;
}

function selectSwitch(id) {
  markedSwitchId = id;
  drawFailures();
  listener.onSwitch(id);
}

function openGroup(group) {
  getElement("map-note").textContent = "";
  if (group.isSwitch) {
    selectSwitch(group.name);
  } else {
    showGroup(group);
  }
}

// Of several links, a failed one comes first, and then that of a drawn path.
function selectBundle(edge) {
  const links = edge.scratch("_links");
  const pathLinks = Object.values(paths).flatMap((hops) => hops.slice(0, -1)).map((hop) => network.findLink(hop.switch, hop.out_port));
  listener.onLink(links.indexOf([...edge.scratch("_downLinks"), ...pathLinks, links[0]].find((link) => links.includes(link))), links);
}

function describeElement(element) {
  const links = element.scratch("_links");
  return !links ? element.scratch("_group")?.name ?? element.data("label") ?? ""
    : links.length === 1 ? formatLink(links[0]) : `${formatNumber(links.length)} links`;
}

// Returns whether the inventory has this switch.
export function showSwitch(id) {
  markedSwitchId = id;
  return network !== null && focusSwitches([id]);
}

export function findSwitch(id) {
  if (!showSwitch(id)) {
    getElement("map-note").textContent = network ? `The map has no switch "${id}".` : "The map is not loaded yet.";
  }
}

export function showElement({ switchId, port }) {
  const link = network?.findLink(switchId, port);
  markedSwitchId = link ? null : switchId;
  return network !== null && focusSwitches(link ? [link.source, link.target] : [switchId]);
}

export function showAncestor(depth) {
  showGroup(level.focus.listAncestors()[depth]);
}

export function setFailedLinks(links) {
  failedLinks = links;
  if (level) {
    drawFailures();
  }
}

export function setPaths(hopsByKind, movesMap) {
  const isChanged = JSON.stringify(hopsByKind) !== JSON.stringify(paths);
  paths = hopsByKind;
  if (level && !(movesMap && focusSwitches(Object.values(paths).flat().map((hop) => hop.switch))) && isChanged) {
    drawPaths();
  }
}

// Downloads the inventory only at first, and after an event that may have changed the graph.
export async function updateMap(signal) {
  const query = network ? { page_token: lastEventNumber + 1, page_size: EVENT_PAGE_SIZE } : { newest_first: true, page_size: 1 };
  const { events } = await fetchJson(formatPath("events", { omit_reservations: true, ...query }), signal);
  if (!network || events.some(({ kind }) => GRAPH_EVENT_KINDS.test(kind))) {
    const inventory = await fetchJson("v1/inventory", signal, INVENTORY_TIMEOUT_MILLIS);
    const focusIds = level?.focus.members.map((index) => network.switches[index].id) ?? [];
    const wasAtRoot = !level?.focus.parent;
    network = new Network(inventory);
    if (wasAtRoot || !focusSwitches(focusIds)) {
      showGroup(network.root);
    }
    getElement("map-note").textContent = inventory.nodes.length === 0 ? "The inventory is empty." : "";
  }
  lastEventNumber = events.at(-1)?.number ?? lastEventNumber;
  ({ drains } = await fetchJson("v1/drains", signal));
  drawFailures();
}

// A click calls onSwitch(id), or onLink(index, links) with all links of the clicked line.
export function startMap({ onSwitch, onLink }) {
  listener = { onSwitch, onLink };
  graph.on("tap", "node", ({ target }) => target.is(".path") ? showSwitch(target.data("label")) : openGroup(target.scratch("_group")));
  graph.on("tap", "edge.bundle", ({ target }) => selectBundle(target));
  graph.on("mouseover mouseout", "node, edge.bundle", ({ type, target }) => {
    target.union(target.connectedEdges(".bundle")).toggleClass("hovered", type === "mouseover");
    graph.container().title = type === "mouseover" ? describeElement(target) : "";
  });
  getElement("map-children").addEventListener("change", ({ target }) => {
    const child = level.focus.getChildren()[target.value];
    target.value = "";
    openGroup(child);
  });
  // The wheel scrolls the page, and zooms only with the control key.
  getElement("map").addEventListener("wheel", (event) => event.ctrlKey || event.stopPropagation(), { capture: true, passive: true });
  new ResizeObserver(() => level && graph.container().isConnected && graph.resize() && showGroup(level.focus)).observe(graph.container());
  matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => graph.style(createStyle()));
}
