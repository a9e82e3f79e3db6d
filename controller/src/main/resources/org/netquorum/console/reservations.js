// The list of reservations, and the paths and history of the selected one.
import { fetchIfPresent, fetchWithStatus, formatPath, MAX_VIEW_AGE_MILLIS } from "./api.js";
import { createAction, createElement, createRowNote, createTable, formatCount, formatNumber, getElement, updateChildren } from "./elements.js";
import { createEventTable } from "./events.js";
import { setPaths } from "./map.js";
import { Pager } from "./pager.js";
import { restartSection } from "./polling.js";

const ROW_COUNT = 8;
const HISTORY_ROW_COUNT = 50;

let selectedId = null;
// Whether the map has yet to move to the selected reservation.
let needsFocus = false;

const listPager = new Pager("reservations");
const historyPager = new Pager("path", "Newer", "Older");

const isUnprotected = ({ protection, path, standby_path: standbyPath }) => protection === "STANDBY" && path.length > 0 && standbyPath.length === 0;

// A reply omits the faults of stale switches, and unreachable switches if its controller is not ready.
// The status of a named tenant has no view age, so its states are neither green nor marked as unknown.
export function createState(reservation, status) {
  const { state, faults, down_reason: downReason } = reservation;
  const mayOmitFaults = !status.ready || status.view_age_ms >= MAX_VIEW_AGE_MILLIS;
  const label = [
    state === "DOWN" && !downReason.endsWith("UNSPECIFIED") ? `DOWN (${downReason})` : state,
    isUnprotected(reservation) && "UNPROTECTED",
    faults.length > 0 ? formatCount(faults.length, "fault") : mayOmitFaults && "faults unknown"].filter(Boolean).join(", ");
  const isBad = state === "DOWN" || faults.length > 0 || isUnprotected(reservation);
  const isGood = state === "INSTALLED" && !mayOmitFaults && !status.readiness_only;
  return createElement("strong", { class: isBad ? "bad" : isGood ? "good" : "" }, label);
}

export function createReservationAction(id) {
  return createAction("reservation", id, id);
}

export function createReservationTable({ reservations, next_page_token: nextPageToken }, pager, status) {
  return [
    createTable(["Id", "State", "From", "To", "Mbit/s"], reservations.map((reservation) => [
      createReservationAction(reservation.id), createState(reservation, status),
      reservation.source, reservation.destination, formatNumber(reservation.bandwidth_mbps)]), pager.describeEmptyPage(nextPageToken)),
    pager.createButtons(nextPageToken)];
}

export function restartReservations() {
  listPager.selectPage();
  restartSection("reservations");
}

export async function updateReservations(signal) {
  const filter = getElement("reservation-state").value;
  const [page, status] = await fetchWithStatus(formatPath("reservations",
    { page_size: ROW_COUNT, page_token: listPager.token, ...Object.fromEntries(new URLSearchParams(filter)) }), signal);
  const { reservations } = page;
  const tenant = status.caller_tenant;
  updateChildren("reservation-table", ...createReservationTable(page, listPager, status),
    ...createRowNote("first", reservations.length, filter || tenant ? null : status.reservation_count, !listPager.isFirstPage || page.next_page_token === ""),
    ...tenant ? [createElement("p", { class: "muted row-note" }, `This token lists only the reservations of the tenant ${tenant}.`)] : []);
  if (selectedId === null && reservations.length > 0 && document.activeElement !== getElement("reservation-id")) {
    selectReservation(reservations[0].id, false);
  }
}

function createHops(title, kind, path) {
  const hops = path.map((hop, index) => createElement("li", {},
    index === 0 ? "" : createElement("span", { class: "link", title: "output port, input port" },
      `${path[index - 1].out_port}\u2192${hop.in_port}`),
    createAction("switch", hop.switch, hop.switch)));
  return path.length === 0 ? [] : [createElement("h3", { class: `legend ${kind}` }, title), createElement("ol", { class: `hops ${kind}` }, ...hops)];
}

function describeReservation(reservation, status) {
  const maxDelay = `${formatNumber(reservation.max_delay_us)} \u00b5s`;
  return [
    createElement("p", {},
      createState(reservation, status),
      ` ${formatNumber(reservation.bandwidth_mbps)} Mbit/s from ${reservation.source} to ${reservation.destination},`,
      reservation.state === "DOWN" ? ` without a path; its delay bound is ${maxDelay}`
        : ` delay ${formatNumber(reservation.delay_us)} \u00b5s of at most ${maxDelay}`),
    createElement("p", { class: "muted" }, reservation.description),
    createElement("p", { class: "bad" }, isUnprotected(reservation) ? "It has no standby path." : ""),
    ...reservation.faults.map((fault) => createElement("p", { class: "bad" },
      `${fault.reason} at ${fault.switch}${fault.port ? ` port ${fault.port}` : ""}`))];
}

export async function updatePath(signal) {
  if (selectedId === null) {
    return;
  }
  const fetchHistory = (pageToken) => fetchIfPresent(formatPath("reservations//history",
    { id: selectedId, newest_first: true, page_size: HISTORY_ROW_COUNT, page_token: pageToken }), signal);
  const newestPage = fetchHistory("");
  const [current, history, shownPage] = await Promise.allSettled([
    fetchWithStatus(formatPath("reservations/", { id: selectedId }), signal),
    newestPage, historyPager.isFirstPage ? newestPage : fetchHistory(historyPager.token)]);
  signal.throwIfAborted();
  const isReleased = current.reason?.reason === "NOT_FOUND" && Boolean(history.value);
  if (current.status === "rejected" && !isReleased) {
    throw current.reason;
  }
  const [reservation, status] = current.value ?? [{ path: [], standby_path: [] }];
  const events = history.value?.events ?? [];
  // The events before RESERVED belong to an earlier reservation with this id. RESERVED has no old path.
  const previousPath = events.find((event) => event.kind === "RESERVED"
    || (event.old_path.length > 0 && ["MOVED", "PROMOTED", "DOWN", "RELEASED"].includes(event.kind)))?.old_path ?? [];
  updateChildren("path-drawing",
    ...isReleased ? [createElement("p", {}, createElement("strong", {}, "RELEASED"))] : describeReservation(reservation, status),
    ...createHops("Path", "current", reservation.path),
    ...createHops("Standby path", "standby", reservation.standby_path),
    ...createHops("Previous path", "previous", previousPath));
  setPaths({ current: reservation.path, standby: reservation.standby_path, previous: previousPath }, needsFocus);
  needsFocus = false;
  if (history.status === "rejected" || shownPage.status === "rejected") {
    throw history.reason ?? shownPage.reason;
  }
  updateChildren("history", createElement("h3", {}, "History"),
    ...createEventTable(shownPage.value ?? { events: [] }, historyPager, false));
}

export function selectReservation(id, movesMap = true) {
  selectedId = id;
  needsFocus = movesMap;
  getElement("reservation-id").value = id;
  historyPager.selectPage();
  setPaths({}, false);
  restartSection("path");
}
