// The positions, sizes and colors of the map's elements.

const MARGIN = { x: 80, y: 62 };
// The end of a path has its label above the circle of its group.
const END_LABEL_HEIGHT = 12;
const RELAXATION_COUNT = 120;
// The part of a group's radius by which each kind of path passes its center.
const PATH_OFFSETS = { current: 0, standby: 0.5, previous: -0.5 };

export function getDiameter(group, isInside, childCount) {
  return group.isSwitch ? 14 : !isInside ? 20 : Math.max(26, Math.min(88, 700 / childCount));
}

// Resolves a color of console.css for the current color scheme.
function getColor(name) {
  const probe = document.body.appendChild(document.createElement("span"));
  probe.style.color = `var(--${name})`;
  const { color } = getComputedStyle(probe);
  probe.remove();
  return color;
}

export function createStyle() {
  const [text, muted, border, panel, area, blue, orange, red] = ["text", "muted", "line", "panel", "area", "write", "read", "bad"].map(getColor);
  const label = { label: "data(label)", color: text, "font-size": 11, "font-family": "system-ui, sans-serif", "text-wrap": "wrap",
    "text-background-color": panel, "text-background-opacity": 0.85, "text-background-padding": 1 };
  return Object.entries({
    "node, edge": { "z-index-compare": "manual" },
    node: { ...label, "text-valign": "bottom", "text-margin-y": 3, "z-index": 3 },
    "node[diameter]": { width: "data(diameter)", height: "data(diameter)" },
    "node.group": { "background-color": area, "border-width": 1.5, "border-color": muted },
    "node.switch": { "background-color": muted, shape: "round-rectangle", "z-index": 6 },
    "node.outside": { "text-valign": "top", "text-margin-y": -3, color: muted, "background-color": panel, "border-width": 1.5, "border-color": muted, "border-style": "dashed" },
    "node.switch.inside.on-standby": { "background-color": orange, color: orange, "font-weight": "bold" },
    "node.switch.inside.on-current": { "background-color": blue, color: blue, "font-weight": "bold" },
    "node.drained": { "border-color": orange, "border-width": 2.5 },
    "node.failed": { "border-color": red, "border-width": 2.5, color: red },
    "node.marked": { "outline-width": 3, "outline-offset": 3, "outline-color": blue, "font-weight": "bold" },
    "edge.bundle": { ...label, width: "data(width)", "line-color": border, "curve-style": "haystack", "z-index": 0 },
    "edge.outside": { "line-opacity": 0.45 },
    "edge.hovered": { "line-color": muted, "line-opacity": 1, "z-index": 1 },
    // A curve also keeps a path from hiding a failed link.
    "edge.curved, edge.failed": { "curve-style": "unbundled-bezier", "control-point-distances": -55 },
    "edge.failed": { "line-color": red, "line-opacity": 1, color: red, width: 3, "font-weight": "bold", "text-background-opacity": 1, "z-index": 2 },
    "edge.path": { width: 3, "line-color": blue, "target-arrow-color": blue, "target-arrow-shape": "triangle", "arrow-scale": 0.75, "curve-style": "straight", events: "no", "z-index": 5 },
    "edge.standby": { width: 2.5, "line-color": orange, "target-arrow-color": orange, "line-style": "dashed", "z-index": 4 },
    "edge.previous": { width: 2, "line-color": text, "target-arrow-shape": "none", "line-style": "dashed", "line-dash-pattern": [2, 4], "z-index": 4 },
    "node.path": { width: 8, height: 8, "background-color": blue, "text-valign": "top", "text-margin-y": -3, "text-opacity": 0, "z-index": 6 },
    "node.standby": { "background-color": orange },
    "node.previous": { "background-color": muted },
    "node.end": { width: 12, height: 12, "text-margin-x": "data(labelX)", "text-margin-y": "data(labelY)", "text-opacity": 1, "font-weight": "bold", "z-index": 7 },
    "node.hovered": { "text-opacity": 1, "font-weight": "bold" },
    "node.path.hovered": { "z-index": 8 },
  }).map(([selector, style]) => ({ selector, style }));
}

function scaleAxis(boxes, axis, length) {
  const values = boxes.map((box) => box[axis]);
  const [minimum, maximum] = [Math.min(...values), Math.max(...values)];
  for (const box of boxes) {
    box[axis] = maximum - minimum < 1 ? length / 2 : MARGIN[axis] + ((box[axis] - minimum) / (maximum - minimum)) * (length - 2 * MARGIN[axis]);
  }
}

// Pushes overlapping boxes apart along the axis on which they overlap least.
function separateBoxes(boxes, size) {
  for (let count = 0; count < RELAXATION_COUNT; count++) {
    boxes.forEach((box, index) => {
      for (const other of boxes.slice(0, index)) {
        const getOverlap = (axis) => (box.size[axis] + other.size[axis]) / 2 - Math.abs(box[axis] - other[axis]);
        const axis = getOverlap("x") < getOverlap("y") ? "x" : "y";
        const shift = (Math.max(0, getOverlap(axis)) / 2) * (box[axis] < other[axis] ? -1 : 1);
        box[axis] += shift;
        other[axis] -= shift;
      }
      for (const axis of ["x", "y"]) {
        box[axis] = Math.max(box.size[axis] / 2, Math.min(size[axis] - box.size[axis] / 2, box[axis]));
      }
    });
  }
}

// Returns the nodes by their distance from those outside the level, in rows that fit the width.
function listRows(graph) {
  const rows = [];
  let remaining = graph.nodes();
  for (let tier = graph.nodes(".outside"); remaining.nonempty(); tier = tier.neighborhood().intersection(remaining)) {
    tier = tier.empty() ? remaining : tier;
    remaining = remaining.difference(tier);
    const nodes = tier.sort((first, second) => first.data("label").localeCompare(second.data("label"), "en", { numeric: true })).toArray();
    const rowCount = Math.ceil(nodes.length / Math.max(1, Math.floor(graph.width() / tier.max((node) => measureNode(node).x).value)));
    rows.push(...Map.groupBy(nodes, (_, index) => Math.floor((index * rowCount) / nodes.length)).values());
  }
  return rows;
}

function measureNode(node) {
  const { w, h } = node.boundingBox();
  return { x: w + 12, y: h + (node.is(".group.inside") ? 2 * END_LABEL_HEIGHT : 10) };
}

// Centers the node together with its label.
function centerNode(node, x, y) {
  const { y1, y2 } = node.boundingBox();
  node.position({ x, y: y + node.position("y") - (y1 + y2) / 2 });
}

// Returns false if the rows are too high for the container.
function arrangeRows(graph) {
  const rows = listRows(graph);
  const heights = rows.map((row) => Math.max(...row.map((node) => measureNode(node).y)));
  const gap = (graph.height() - heights.reduce((sum, height) => sum + height, 0)) / rows.length;
  let top = gap / 2;
  rows.forEach((row, index) => {
    row.forEach((node, column) => centerNode(node, ((column + 0.5) * graph.width()) / row.length, top + heights[index] / 2));
    top += heights[index] + gap;
  });
  // A straight line between two nodes of one row would cross those in between.
  const getRow = (node) => rows.findIndex((row) => row.some((other) => other.same(node)));
  graph.edges().forEach((edge) => { edge.toggleClass("curved", gap >= 0 && getRow(edge.source()) === getRow(edge.target())); });
  return gap >= 0;
}

function arrangeByForces(graph) {
  const nodes = graph.nodes();
  const size = { x: graph.width(), y: graph.height() };
  graph.layout({ name: "circle", fit: false }).run();
  // Forces would turn a nearly complete graph, such as a backbone, into a tangle.
  if (graph.edges().length <= (nodes.length * (nodes.length - 1)) / 4) {
    graph.layout({ name: "cose", animate: false, fit: false, numIter: 400, coolingFactor: 0.985, idealEdgeLength: 90, nodeRepulsion: 40_000 }).run();
  }
  const boxes = nodes.map((node) => ({ ...node.position(), size: measureNode(node) }));
  scaleAxis(boxes, "x", size.x);
  scaleAxis(boxes, "y", size.y);
  separateBoxes(boxes, size);
  nodes.forEach((node, index) => centerNode(node, boxes[index].x, boxes[index].y));
}

// Fills the container at zoom 1, so that labels have the same size on every level.
export function arrangeNodes(graph) {
  if (graph.nodes(".outside").empty() || !arrangeRows(graph)) {
    arrangeByForces(graph);
  }
  graph.viewport({ zoom: 1, pan: { x: 0, y: 0 } });
}

function getDirection(from, to) {
  const length = Math.hypot(to.x - from.x, to.y - from.y) || 1;
  return { x: (to.x - from.x) / length, y: (to.y - from.y) / length };
}

// nodes has the node that stands for each hop, if one is shown. Returns a position for each hop:
// consecutive hops in one node cross its circle from the previous node to the next.
export function arrangePath(nodes, kind) {
  return nodes.map((node, index) => {
    if (!node) {
      return null;
    }
    const first = nodes.findLastIndex((other, position) => position < index && other !== node) + 1;
    const next = nodes.findIndex((other, position) => position > index && other !== node);
    const last = (next < 0 ? nodes.length : next) - 1;
    const center = node.position();
    const direction = getDirection(nodes[first - 1]?.position() ?? center, nodes[last + 1]?.position() ?? center);
    const { x, y } = direction.x === 0 && direction.y === 0 ? { x: 1, y: 0 } : direction;
    const radius = node.width() / 2;
    const along = first === last ? 0 : 0.75 * radius * ((2 * (index - first)) / (last - first) - 1);
    const across = PATH_OFFSETS[kind] * radius;
    return { x: center.x + along * x - across * y, y: center.y + along * y + across * x };
  });
}
