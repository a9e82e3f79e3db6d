// Creates DOM elements. Strings always become text nodes, never markup.

export const getElement = (id) => document.getElementById(id);
export const formatNumber = (number) => number.toLocaleString("en-US");
export const formatCount = (count, noun, plural = `${noun}s`) => `${formatNumber(count)} ${count === 1 ? noun : plural}`;
export const formatLink = (link) => `${link.source}:${link.source_port} \u2013 ${link.target}:${link.target_port}`;

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

// Returns a button whose click passes value to the handler of that action in console.js.
export function createAction(action, value, label) {
  return createElement("button", { type: "button", "data-action": action, value }, label);
}

// Keeps an unchanged child, whose buttons would otherwise lose the keyboard focus.
export function updateChildren(id, ...children) {
  const container = getElement(id);
  if (children.length !== container.childNodes.length) {
    container.replaceChildren(...children);
    return;
  }
  [...container.childNodes].forEach((old, index) => old.isEqualNode(children[index]) || old.replaceWith(children[index]));
}

export function createTable(headings, rows, emptyText = "None.") {
  if (rows.length === 0) {
    return createElement("p", { class: "muted" }, emptyText);
  }
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

// Returns a note for a table that omits rows. A totalCount of null is unknown.
export function createRowNote(description, rowCount, totalCount, isComplete) {
  const total = totalCount > rowCount ? ` of ${totalCount.toLocaleString("en-US")}` : "";
  return isComplete ? [] : [createElement("p", { class: "muted row-note" }, `Showing the ${description} ${rowCount}${total}.`)];
}

// Omits the date of today.
export function formatTime(time) {
  const date = new Date(time);
  return date[date.toDateString() === new Date().toDateString() ? "toLocaleTimeString" : "toLocaleString"]([], { hour12: false });
}

// Draws each of series, {name, points: [[epochMillis, value]]}, as steps from startMillis to endMillis.
// Points that are over maxStepMillis apart have a gap between them.
export function createStepChart({ title, series, startMillis, endMillis, maxValue, width, height, maxStepMillis = Infinity }) {
  const [left, top, bottom] = [26, 8, height - 16];
  const getX = (millis) =>
    left + ((width - left) * Math.max(0, millis - startMillis)) / Math.max(1, endMillis - startMillis);
  const getY = (value) => bottom - ((bottom - top) * Math.min(value, maxValue)) / maxValue;
  const chart = createSvgElement("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title });
  for (const value of [0, maxValue]) {
    chart.append(
      createSvgElement("path", { class: "axis", d: `M${left} ${getY(value)}H${width}` }),
      createSvgElement("text", { x: left - 4, y: getY(value) + 4, "text-anchor": "end" }, value));
  }
  chart.append(
    createSvgElement("text", { x: left, y: height - 2 }, formatTime(startMillis)),
    createSvgElement("text", { x: width, y: height - 2, "text-anchor": "end" }, formatTime(endMillis)));
  for (const { name, points } of series) {
    const steps = points.map(([millis, value], index) =>
      index === 0 || millis - points[index - 1][0] > maxStepMillis ? `M${getX(millis)} ${getY(value)}` : `H${getX(millis)}V${getY(value)}`);
    chart.append(createSvgElement("path", { class: `series ${name}`, d: `${steps.join("")}H${width}` }));
  }
  return chart;
}
