// Polls the HTTP API of the controller that served this page. No response grows with the network.
import { createElement, createRowNote, createStepChart, createTable, formatTime } from "./elements.js";

const POLL_INTERVAL_MILLIS = 2000;
// Counted from the request, so one missed poll exceeds it.
const MAX_DATA_AGE_MILLIS = 3500;
const AGE_CHECK_INTERVAL_MILLIS = 250;
const REQUEST_TIMEOUT_MILLIS = 7000;
const ROW_COUNT = 8;
const HISTORY_ROW_COUNT = 20;
const MAX_CHART_MILLIS = 60 * 60 * 1000;
const MAX_AGE_SAMPLES = 90;
const MAX_VIEW_AGE_MILLIS = 500;

const ageSamples = [];
let controllerCount = 1;
let directedLinkCount = null;
let selectedId = null;
let acceptedToken = null;

const getElement = (id) => document.getElementById(id);
const formatNumber = (number) => number.toLocaleString("en-US");
const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

// Replaces the browser's own text for a refused, cut or timed-out request, or a proxy's error page.
function throwNoAnswer() {
  throw new Error("The controller that serves this page does not answer");
}

// The form stays available until the controller has accepted the stored token.
async function fetchJson(path, signal) {
  const token = sessionStorage.getItem("token");
  let response;
  try {
    if (token && !/^[ -~]+$/.test(token)) {
      throw new Error("the token has a character outside printable ASCII, such as a curly quote");
    }
    response = await fetch(path, {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)]),
    }).catch(throwNoAnswer);
  } finally {
    if (!signal.aborted) {
      const isRefused = response?.status === 401;
      acceptedToken = response?.ok ? token : isRefused ? null : acceptedToken;
      getElement("token-form").hidden = !isRefused && token === acceptedToken;
    }
  }
  const body = await response.json().catch(throwNoAnswer);
  signal.throwIfAborted();
  if (!response.ok) {
    throw new Error(`${body.reason}: ${body.message}`);
  }
  return body;
}

// A reply omits the faults of stale switches, and unreachable switches if its controller is not
// ready. The status section can be a poll interval older than the reply, so it cannot decide that.
async function fetchWithFaults(path, signal) {
  const [body, status] = await Promise.all([fetchJson(path, signal), fetchJson("v1/status", signal)]);
  return [body, status.ready && status.view_age_ms < MAX_VIEW_AGE_MILLIS, status];
}

function createState({ state, faults, down_reason: downReason }, areFaultsKnown) {
  const name = state === "DOWN" && !downReason.endsWith("UNSPECIFIED") ? `DOWN (${downReason})` : state;
  const label = faults.length > 0 ? `${name}, ${formatCount(faults.length, "fault")}`
    : areFaultsKnown ? name : `${name}, faults unknown`;
  const isGood = state === "INSTALLED" && areFaultsKnown;
  return createElement("strong", { class: state === "DOWN" || faults.length > 0 ? "bad" : isGood ? "good" : "" }, label);
}

function setReadiness(text, good) {
  if (getElement("readiness").textContent !== text) {
    Object.assign(getElement("readiness"), { textContent: text, className: good ? "good" : "bad" });
  }
}

function createTotal(label, value, detail) {
  return createElement("div", {}, label, createElement("strong", {}, value),
    createElement("span", { class: "muted" }, detail));
}

function createControllerRow(controller, leader) {
  const detail = !controller.alive ? "down"
    : !controller.confirmed ? "unconfirmed"
    : (controller.drained ? "drained, " : controller.degraded_reason ? "degraded, " : "") + formatNumber(controller.owned_switch_count);
  return createElement("div", {
    class: `controller ${!controller.alive || !controller.confirmed || controller.degraded_reason ? "bad" : controller.drained ? "muted" : "good"}`,
    title: `${controller.api_url}, owns ${controller.owned_switch_count} switches, round trip ${controller.round_trip_ms.toFixed(1)} ms`,
  },
  createElement("span", {}, controller.id + (controller.id === leader ? " leader" : "")),
  createElement("span", {}, detail));
}

async function updateStatus(signal) {
  const status = await fetchJson("v1/status", signal);
  controllerCount = status.controllers.length;
  ageSamples.push([Date.now(), Number(status.view_age_ms)]);
  ageSamples.splice(0, ageSamples.length - MAX_AGE_SAMPLES);
  directedLinkCount = 2 * status.link_count;
  const problemCount = status.problems.length;
  setReadiness((status.ready ? "ready" : "not ready") + (problemCount > 0 ? `, ${formatCount(problemCount, "problem")}` : ""),
    status.ready && problemCount === 0);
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
        maxStepMillis: MAX_DATA_AGE_MILLIS,
      })));
  const regions = Map.groupBy(status.controllers, (controller) => controller.region);
  getElement("regions").replaceChildren(...[...regions].map(([region, controllers]) =>
    createElement("div", {}, createElement("h3", {}, region),
      ...controllers.map((controller) => createControllerRow(controller, status.leader)))));
}

async function updateQuorums(signal) {
  const { quorums, history } = await fetchJson("v1/quorums", signal);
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
      [formatTime(quorum.since_ms), quorum.class, quorum.write_quorum, quorum.read_quorum, quorum.reason])),
    ...createRowNote("latest", HISTORY_ROW_COUNT, history.length, history.length <= HISTORY_ROW_COUNT));
}

async function updateLinks(signal) {
  const { links } = await fetchJson(`v1/links?fullest=true&page_size=${ROW_COUNT}`, signal);
  getElement("link-table").replaceChildren(createTable(["From", "To", "Mbit/s", "Booked"],
    links.map((link) => {
      const share = (link.reserved_mbps + link.retiring_mbps) / Math.max(1, link.capacity_mbps);
      return [`${link.source}:${link.source_port}`, `${link.target}:${link.target_port}`, formatNumber(link.capacity_mbps),
        createElement("span", {}, createElement("meter", { value: share, high: 0.9, optimum: 0 }), `${(100 * share).toFixed(1)}%`)];
    })),
    ...createRowNote("fullest", links.length, directedLinkCount, links.length < ROW_COUNT || links.length === directedLinkCount));
}

async function updateReservations(signal) {
  const [{ reservations, next_page_token: nextPageToken }, areFaultsKnown, status] = await fetchWithFaults(`v1/reservations?page_size=${ROW_COUNT}`, signal);
  const table = createTable(["Id", "State", "From", "To", "Mbit/s"], reservations.map((reservation) => [
    createElement("button", { value: reservation.id }, reservation.id), createState(reservation, areFaultsKnown),
    reservation.source, reservation.destination, formatNumber(reservation.bandwidth_mbps)]));
  const container = getElement("reservation-table");
  // Replacing an unchanged table would take the keyboard focus from its buttons.
  if (!table.isEqualNode(container.firstChild)) {
    container.replaceChildren(table);
  }
  getElement("reservation-note").replaceChildren(
    ...createRowNote("first", reservations.length, status.reservation_count, nextPageToken === ""));
  if (selectedId === null && reservations.length > 0 && document.activeElement !== getElement("reservation-id")) {
    selectReservation(reservations[0].id);
  }
}

async function updatePath(signal) {
  if (selectedId === null) {
    return;
  }
  const [reservation, areFaultsKnown] = await fetchWithFaults(`v1/reservations/?id=${encodeURIComponent(selectedId)}`, signal);
  const hops = reservation.path.map((hop, index, path) => createElement("li", {},
    index === 0 ? "" : createElement("span", { class: "link", title: "output port, input port" },
      `${path[index - 1].out_port} \u2192 ${hop.in_port}`),
    createElement("span", { class: "switch" }, hop.switch)));
  const maxDelay = `${formatNumber(reservation.max_delay_us)} \u00b5s`;
  getElement("path-drawing").replaceChildren(
    createElement("p", {},
      createState(reservation, areFaultsKnown),
      ` ${formatNumber(reservation.bandwidth_mbps)} Mbit/s from ${reservation.source} to ${reservation.destination},`,
      reservation.state === "DOWN" ? ` without a path; its delay bound is ${maxDelay}`
        : ` delay ${formatNumber(reservation.delay_us)} \u00b5s of at most ${maxDelay}`),
    ...reservation.faults.map((fault) => createElement("p", { class: "bad" },
      `${fault.reason} at ${fault.switch}${fault.port ? ` port ${fault.port}` : ""}`)),
    createElement("ol", { class: "hops" }, ...hops));
}

const SECTIONS = { status: updateStatus, quorums: updateQuorums, links: updateLinks, reservations: updateReservations, path: updatePath };

// By section: the running request, the timer of the next, and the outcome of the last.
const polls = Object.fromEntries(Object.keys(SECTIONS).map((id) =>
  [id, { abortController: null, timerId: null, dataMillis: null, errorMessage: "" }]));

function markSection(id) {
  const { dataMillis, errorMessage } = polls[id];
  const isOld = dataMillis !== null && Math.abs(Date.now() - dataMillis) > MAX_DATA_AGE_MILLIS;
  const hasOldData = dataMillis !== null && (isOld || errorMessage !== "");
  const message = [errorMessage, hasOldData ? `No update since ${formatTime(dataMillis)}` : ""].filter(Boolean).join(". ");
  const error = getElement(id).querySelector(".error");
  if (error.textContent !== message) {
    error.textContent = message;
  }
  // The age is outside the alert, which a screen reader would repeat every second.
  getElement(id).querySelector(".data-age").textContent =
    hasOldData ? ` (the data is ${Math.max(0, Math.floor((Date.now() - dataMillis) / 1000))} s old)` : "";
  getElement(id).classList.toggle("failed", message !== "");
  if (id === "status" && message !== "") {
    setReadiness("no status", false);
  }
}

// Sections fail separately: without a quorum, the status is still available. A refresh aborts the
// previous one, so a late reply or error replaces nothing.
async function refreshSection(id) {
  const poll = polls[id];
  clearTimeout(poll.timerId);
  poll.abortController?.abort();
  if (document.hidden) {
    return;
  }
  poll.abortController = new AbortController();
  const { signal } = poll.abortController;
  const requestMillis = Date.now();
  const errorMessage = await SECTIONS[id](signal).then(() => "", (error) => error.message);
  if (!signal.aborted) {
    Object.assign(poll, { errorMessage, dataMillis: errorMessage ? poll.dataMillis : requestMillis });
    poll.timerId = setTimeout(refreshSection, POLL_INTERVAL_MILLIS, id);
    markSection(id);
  }
}

function refreshPage() {
  Object.keys(SECTIONS).forEach(markSection);
  Object.keys(SECTIONS).forEach(refreshSection);
}

function selectReservation(id) {
  selectedId = id;
  getElement("reservation-id").value = id;
  getElement("path-drawing").replaceChildren();
  Object.assign(polls.path, { dataMillis: null, errorMessage: "" });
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
  refreshPage();
});
document.addEventListener("visibilitychange", refreshPage);
setInterval(() => Object.keys(SECTIONS).forEach(markSection), AGE_CHECK_INTERVAL_MILLIS);
refreshPage();
