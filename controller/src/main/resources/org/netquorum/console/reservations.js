// The list of reservations, and the paths and history of the selected one.
import { fetchIfPresent, fetchWithFaults, formatPath } from "./api.js";
import { createAction, createElement, createRowNote, createTable, formatCount, formatNumber, getElement, updateChildren } from "./elements.js";
import { createEventTable } from "./events.js";
import { setPaths } from "./map.js";
import { restartSection } from "./polling.js";

const ROW_COUNT = 8;
const HISTORY_ROW_COUNT = 50;

let selectedId = null;
// Whether the map has yet to move to the selected reservation.
let needsFocus = false;

export function createState({ state, faults, down_reason: downReason }, areFaultsKnown) {
  const name = state === "DOWN" && !downReason.endsWith("UNSPECIFIED") ? `DOWN (${downReason})` : state;
  const label = faults.length > 0 ? `${name}, ${formatCount(faults.length, "fault")}`
    : areFaultsKnown ? name : `${name}, faults unknown`;
  const isGood = state === "INSTALLED" && areFaultsKnown;
  return createElement("strong", { class: state === "DOWN" || faults.length > 0 ? "bad" : isGood ? "good" : "" }, label);
}

export function createReservationAction(id) {
  return createAction("reservation", id, id);
}

export function createReservationTable(reservations, areFaultsKnown) {
  return createTable(["Id", "State", "From", "To", "Mbit/s"], reservations.map((reservation) => [
    createReservationAction(reservation.id), createState(reservation, areFaultsKnown),
    reservation.source, reservation.destination, formatNumber(reservation.bandwidth_mbps)]));
}

export async function updateReservations(signal) {
  const state = getElement("reservation-state").value;
  const [{ reservations, next_page_token: nextPageToken }, areFaultsKnown, status] =
    await fetchWithFaults(formatPath("reservations", { page_size: ROW_COUNT, ...state && { state } }), signal);
  updateChildren("reservation-table", createReservationTable(reservations, areFaultsKnown),
    ...createRowNote("first", reservations.length, state ? null : status.reservation_count, nextPageToken === ""));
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

function describeReservation(reservation, areFaultsKnown) {
  const maxDelay = `${formatNumber(reservation.max_delay_us)} \u00b5s`;
  const lacksStandby = reservation.protection === "STANDBY" && reservation.standby_path.length === 0;
  return [
    createElement("p", {},
      createState(reservation, areFaultsKnown),
      ` ${formatNumber(reservation.bandwidth_mbps)} Mbit/s from ${reservation.source} to ${reservation.destination},`,
      reservation.state === "DOWN" ? ` without a path; its delay bound is ${maxDelay}`
        : ` delay ${formatNumber(reservation.delay_us)} \u00b5s of at most ${maxDelay}`),
    createElement("p", { class: "muted" }, reservation.description),
    createElement("p", { class: "bad" }, lacksStandby ? "It has no standby path." : ""),
    ...reservation.faults.map((fault) => createElement("p", { class: "bad" },
      `${fault.reason} at ${fault.switch}${fault.port ? ` port ${fault.port}` : ""}`))];
}

export async function updatePath(signal) {
  if (selectedId === null) {
    return;
  }
  const [current, history] = await Promise.allSettled([
    fetchWithFaults(formatPath("reservations/", { id: selectedId }), signal),
    fetchIfPresent(formatPath("reservations//history", { id: selectedId, newest_first: true, page_size: HISTORY_ROW_COUNT }), signal)]);
  signal.throwIfAborted();
  const isReleased = current.reason?.reason === "NOT_FOUND" && Boolean(history.value);
  if (current.status === "rejected" && !isReleased) {
    throw current.reason;
  }
  const [reservation, areFaultsKnown] = current.value ?? [{ path: [], standby_path: [] }];
  const events = history.value?.events ?? [];
  const previousPath = events.find((event) => event.old_path.length > 0 && ["MOVED", "PROMOTED", "DOWN", "RELEASED"].includes(event.kind))?.old_path ?? [];
  updateChildren("path-drawing",
    ...isReleased ? [createElement("p", {}, createElement("strong", {}, "RELEASED"))] : describeReservation(reservation, areFaultsKnown),
    ...createHops("Path", "current", reservation.path),
    ...createHops("Standby path", "standby", reservation.standby_path),
    ...createHops("Previous path", "previous", previousPath));
  setPaths({ current: reservation.path, standby: reservation.standby_path, previous: previousPath }, needsFocus);
  needsFocus = false;
  if (history.status === "rejected") {
    throw history.reason;
  }
  updateChildren("history", createElement("h3", {}, "History"),
    ...createEventTable(history.value ?? { events, next_page_token: "", discarded_until: "" }, false));
}

export function selectReservation(id, movesMap = true) {
  selectedId = id;
  needsFocus = movesMap;
  getElement("reservation-id").value = id;
  updateChildren("path-drawing");
  updateChildren("history");
  setPaths({}, false);
  restartSection("path");
}
