// The sections about the controllers: status and quorums.
import { fetchJson, MAX_VIEW_AGE_MILLIS } from "./api.js";
import { createElement, createRowNote, createStepChart, createTable, formatCount, formatNumber, formatTime, getElement } from "./elements.js";
import { MAX_DATA_AGE_MILLIS } from "./polling.js";

const HISTORY_ROW_COUNT = 20;
const MAX_CHART_MILLIS = 60 * 60 * 1000;
const MAX_AGE_SAMPLES = 90;

const ageSamples = [];
let controllerCount = 1;

export function setReadiness(text, className) {
  if (getElement("readiness").textContent !== text) {
    Object.assign(getElement("readiness"), { textContent: text, className });
  }
}

function createTotal(label, value, detail) {
  return createElement("div", {}, label, createElement("strong", {}, value),
    createElement("span", { class: "muted" }, detail));
}

function createControllerRow(controller, leader) {
  const detail = !controller.alive ? "unreachable"
    : !controller.confirmed ? "unconfirmed"
    : (controller.drained ? "drained, " : controller.degraded_reason ? "degraded, " : "") + formatNumber(controller.owned_switch_count);
  return createElement("div", {
    class: `controller ${!controller.alive || !controller.confirmed || controller.degraded_reason ? "bad" : controller.drained ? "muted" : "good"}`,
    title: `${controller.api_url}, owns ${controller.owned_switch_count} switches, round trip ${controller.round_trip_ms.toFixed(1)} ms`,
  },
  createElement("span", {}, controller.id + (controller.id === leader ? " leader" : "")),
  createElement("span", {}, detail));
}

// The other fields of a named tenant's status have default values, which are not facts.
function showReadinessOnly(status) {
  setReadiness(status.ready ? "ready, problems unknown" : "not ready", status.ready ? "" : "bad");
  getElement("identity").textContent = `cluster ${status.cluster_id}, seen from ${status.controller}`;
  ["problems", "totals", "regions"].forEach((id) => getElement(id).replaceChildren());
}

export async function updateStatus(signal) {
  const status = await fetchJson("v1/status", signal);
  getElement("controllers").hidden = status.readiness_only;
  if (status.readiness_only) {
    showReadinessOnly(status);
    return;
  }
  controllerCount = status.controllers.length;
  ageSamples.push([Date.now(), Number(status.view_age_ms)]);
  ageSamples.splice(0, ageSamples.length - MAX_AGE_SAMPLES);
  const problemCount = status.problems.length;
  setReadiness((status.ready ? "ready" : "not ready") + (problemCount > 0 ? `, ${formatCount(problemCount, "problem")}` : ""),
    status.ready && problemCount === 0 ? "good" : "bad");
  getElement("identity").textContent =
    `cluster ${status.cluster_id}, seen from ${status.controller}, term ${status.term}`;
  getElement("problems").replaceChildren(...status.problems.map((text) => createElement("li", {}, text)));
  getElement("totals").style.visibility = status.caught_up ? "" : "hidden";
  getElement("totals").replaceChildren(
    createTotal(status.caller_tenant ? "Reservations of all tenants" : "Reservations", formatNumber(status.reservation_count),
      `${formatNumber(status.down_reservation_count)} down, ${formatNumber(status.pending_reservation_count)} pending, ${formatNumber(status.unprotected_reservation_count)} unprotected`),
    createTotal("Switches", formatNumber(status.switch_count),
      `${formatNumber(status.owned_switch_count)} owned, ${formatNumber(status.unreachable_switch_count)} unreachable`),
    createTotal("Links", formatNumber(status.link_count),
      `${formatNumber(status.fresh_link_count)} fresh, ${formatNumber(status.down_link_count)} down`),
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

export async function updateQuorums(signal) {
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
