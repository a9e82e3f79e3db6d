// Polls the HTTP API of the controller that served this page. No response grows with the network.
import { createElement, createStepChart, createTable, formatTime } from "./elements.js";

const POLL_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 7000;
const ROW_COUNT = 8;
const HISTORY_ROW_COUNT = 20;
const MAX_CHART_MILLIS = 60 * 60 * 1000;
const MAX_AGE_SAMPLES = 90;
const MAX_VIEW_AGE_MILLIS = 500;

const ageSamples = [];
let controllerCount = 1;
let selectedId = null;

const getElement = (id) => document.getElementById(id);
const formatNumber = (number) => number.toLocaleString("en-US");

async function fetchJson(path) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  const body = await response.json();
  if (token === sessionStorage.getItem("token")) {
    getElement("token-form").hidden = response.status !== 401;
  }
  if (!response.ok) {
    throw new Error(`${body.reason}: ${body.message}`);
  }
  return body;
}

function setReadiness(text, good) {
  Object.assign(getElement("readiness"), { textContent: text, className: good ? "good" : "bad" });
}

function createTotal(label, value, detail) {
  return createElement("div", {}, label, createElement("strong", {}, value),
    createElement("span", { class: "muted" }, detail));
}

function createControllerRow(controller, leader) {
  const detail = !controller.alive ? "down"
    : !controller.confirmed ? "unconfirmed"
    : formatNumber(controller.owned_switch_count);
  return createElement("div", {
    class: `controller ${controller.alive && controller.confirmed ? "good" : "bad"}`,
    title: `${controller.api_url}, owns ${controller.owned_switch_count} switches, round trip ${controller.round_trip_ms.toFixed(1)} ms`,
  },
  createElement("span", {}, controller.id + (controller.id === leader ? " leader" : "")),
  createElement("span", {}, detail));
}

async function updateStatus() {
  const status = await fetchJson("v1/status").catch((error) => {
    setReadiness("no status", false);
    throw error;
  });
  controllerCount = status.controllers.length;
  ageSamples.push([Date.now(), Number(status.view_age_ms)]);
  ageSamples.splice(0, ageSamples.length - MAX_AGE_SAMPLES);
  setReadiness(status.ready ? "ready" : "not ready", status.ready);
  getElement("identity").textContent =
    `cluster ${status.cluster_id}, seen from ${status.controller}, term ${status.term}`;
  getElement("problems").replaceChildren(...status.problems.map((text) => createElement("li", {}, text)));
  getElement("totals").style.visibility = status.caught_up ? "" : "hidden";
  getElement("totals").replaceChildren(
    createTotal("Reservations", formatNumber(status.reservation_count),
      `${formatNumber(status.down_reservation_count)} down, ${formatNumber(status.pending_reservation_count)} pending`),
    createTotal("Switches", formatNumber(status.switch_count), `${formatNumber(status.owned_switch_count)} owned`),
    createTotal("Links", formatNumber(status.link_count), `${formatNumber(status.fresh_link_count)} fresh`),
    createElement("div", { class: "age" },
      createTotal("View age", `${formatNumber(Math.round(status.view_age_ms))} ms`, `limit ${MAX_VIEW_AGE_MILLIS} ms`),
      createStepChart({
        title: "View age in milliseconds", series: [{ name: "write", points: ageSamples }],
        startMillis: ageSamples[0][0], endMillis: Date.now(), maxValue: MAX_VIEW_AGE_MILLIS, width: 220, height: 72,
      })));
  const regions = Map.groupBy(status.controllers, (controller) => controller.region);
  getElement("regions").replaceChildren(...[...regions].map(([region, controllers]) =>
    createElement("div", {}, createElement("h3", {}, region),
      ...controllers.map((controller) => createControllerRow(controller, status.leader)))));
}

async function updateQuorums() {
  const { quorums, history } = await fetchJson("v1/quorums");
  const times = [...history, ...quorums].map((quorum) => quorum.since_ms);
  const endMillis = Math.max(Date.now(), ...times);
  const startMillis = Math.max(endMillis - MAX_CHART_MILLIS, Math.min(...times));
  getElement("quorum-charts").replaceChildren(...quorums.map((current) => {
    const settings = [...history.filter((quorum) => quorum.class === current.class), current];
    const series = ["write", "read"].map((name) =>
      ({ name, points: settings.map((quorum) => [quorum.since_ms, quorum[`${name}_quorum`]]) }));
    const title = `${current.class}: W ${current.write_quorum}, R ${current.read_quorum}, ${current.adaptive ? "adaptive" : "pinned"}`;
    const maxValue = Math.max(controllerCount, current.write_quorum, current.read_quorum);
    return createElement("div", {}, createElement("h3", {}, title),
      createStepChart({ title, series, startMillis, endMillis, maxValue, width: 320, height: 100 }),
      createElement("p", { class: "muted" }, current.reason));
  }));
  getElement("quorum-history").replaceChildren(createTable(["Time", "Class", "W", "R", "Reason"],
    history.slice(-HISTORY_ROW_COUNT).reverse().map((quorum) =>
      [formatTime(quorum.since_ms), quorum.class, quorum.write_quorum, quorum.read_quorum, quorum.reason])));
}

async function updateLinks() {
  const { links } = await fetchJson(`v1/links?fullest=true&page_size=${ROW_COUNT}`);
  getElement("link-table").replaceChildren(createTable(["From", "To", "Mbit/s", "Booked"],
    links.map((link) => {
      const share = (link.reserved_mbps + link.retiring_mbps) / Math.max(1, link.capacity_mbps);
      return [`${link.source}:${link.source_port}`, `${link.target}:${link.target_port}`, formatNumber(link.capacity_mbps),
        createElement("span", {}, createElement("meter", { value: share, high: 0.9, optimum: 0 }), `${(100 * share).toFixed(1)}%`)];
    })));
}

async function updateReservations() {
  const { reservations } = await fetchJson(`v1/reservations?page_size=${ROW_COUNT}`);
  const table = createTable(["Id", "State", "From", "To", "Mbit/s"], reservations.map((reservation) => [
    createElement("button", { value: reservation.id }, reservation.id), reservation.state,
    reservation.source, reservation.destination, formatNumber(reservation.bandwidth_mbps)]));
  const container = getElement("reservation-table");
  // Replacing an unchanged table would take the keyboard focus from its buttons.
  if (!table.isEqualNode(container.firstChild)) {
    container.replaceChildren(table);
  }
  if (selectedId === null && reservations.length > 0 && document.activeElement !== getElement("reservation-id")) {
    selectReservation(reservations[0].id);
  }
}

async function updatePath() {
  const id = selectedId;
  if (id === null) {
    return;
  }
  const reservation = await fetchJson(`v1/reservations/?id=${encodeURIComponent(id)}`);
  if (id !== selectedId) {
    return;
  }
  const hops = reservation.path.map((hop, index, path) => createElement("li", {},
    index === 0 ? "" : createElement("span", { class: "link", title: "output port, input port" },
      `${path[index - 1].out_port} \u2192 ${hop.in_port}`),
    createElement("span", { class: "switch" }, hop.switch)));
  getElement("path-drawing").replaceChildren(
    createElement("p", {},
      createElement("strong", { class: reservation.state === "DOWN" ? "bad" : "good" }, reservation.state),
      ` ${formatNumber(reservation.bandwidth_mbps)} Mbit/s from ${reservation.source} to ${reservation.destination},`,
      ` delay ${formatNumber(reservation.delay_us)} \u00b5s of at most ${formatNumber(reservation.max_delay_us)} \u00b5s`),
    createElement("ol", { class: "hops" }, ...hops));
}

const SECTIONS = { status: updateStatus, quorums: updateQuorums, links: updateLinks, reservations: updateReservations, path: updatePath };

// Sections fail separately: without a quorum, the status is still available.
async function refreshSection(id) {
  const message = await SECTIONS[id]().then(() => "", (error) => error.message);
  getElement(id).querySelector(".error").textContent = message;
  getElement(id).classList.toggle("failed", message !== "");
}

async function pollSection(id) {
  if (!document.hidden) {
    await refreshSection(id);
  }
  setTimeout(pollSection, POLL_INTERVAL_MILLIS, id);
}

function selectReservation(id) {
  selectedId = id;
  getElement("reservation-id").value = id;
  getElement("path-drawing").replaceChildren();
  refreshSection("path");
}

getElement("reservation-table").addEventListener("click", ({ target }) => {
  if (target.matches("button")) {
    selectReservation(target.value);
  }
});
getElement("path-form").addEventListener("submit", (event) => {
  event.preventDefault();
  selectReservation(getElement("reservation-id").value);
});
getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  getElement("token").value = "";
  Object.keys(SECTIONS).forEach(refreshSection);
});
Object.keys(SECTIONS).forEach(pollSection);
