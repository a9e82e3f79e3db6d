// Tables of events, and the section with those of links, switches, drains and tokens.
import { canReadNetwork, fetchJson, formatPath } from "./api.js";
import { createAction, createElement, createTable, formatLink, formatNumber, formatTime, getElement, updateChildren } from "./elements.js";
import { FAILURE_CAUSES } from "./hits.js";
import { Pager } from "./pager.js";

const ROW_COUNT = 12;

// By the kind of an event: the cause of the reservations' events that follow from it.
const RESULTING_CAUSES = { DRAIN_STARTED: "DRAIN", LINK_REMOVED: "INVENTORY_CHANGE", SWITCH_REMOVED: "INVENTORY_CHANGE", LINK_CHANGED: "INVENTORY_CHANGE" };

const eventPager = new Pager("events", "Newer", "Older");

export const formatName = (name) => name.toLowerCase().replaceAll("_", " ");

// Returns a button that lists the reservations that left a link or, with port 0, a switch: for cause,
// by default for any failure. bounds has the further fields of a selection in impact.js.
function createImpactAction(switchId, port, label, cause, bounds = {}) {
  const causes = cause && (bounds.failure || !FAILURE_CAUSES.includes(cause)) ? [cause] : undefined;
  return createAction("impact", JSON.stringify({ switchId, port, label, causes, ...bounds }), label);
}

export function createLinkAction(link, cause, bounds) {
  return createImpactAction(link.source, link.source_port, formatLink(link), cause, bounds);
}

export function createTime(event) {
  return createElement("time", { datetime: event.time, title: event.time }, formatTime(event.time));
}

export function createKind(event) {
  const reason = event.kind === "DOWN" ? ` (${formatName(event.down_reason)})` : "";
  const hasLostStandby = event.kind === "STANDBY_CHANGED" && event.new_standby_path.length === 0 && event.cause !== "REQUEST";
  return createElement("span", { class: hasLostStandby || ["DOWN", "LINK_FAILED"].includes(event.kind) ? "kind bad" : "kind" },
    hasLostStandby ? "standby lost" : formatName(event.kind) + reason);
}

function createSubject(event) {
  const failure = event.kind === "LINK_FAILED" ? { number: event.number, time: event.time, cause: event.cause } : undefined;
  const cause = failure?.cause ?? RESULTING_CAUSES[event.kind];
  const bounds = { failure, removalTime: event.kind.endsWith("_REMOVED") ? event.time : undefined };
  return event.reservation_id ? createAction("reservation", event.reservation_id, event.reservation_id)
    : event.link ? createLinkAction(event.link, cause, bounds)
    : event.switch ? createImpactAction(event.switch, event.port, event.switch + (event.port ? `:${event.port}` : ""), cause, bounds)
    : event.token || event.tenant;
}

function createDetails(event) {
  const texts = event.changes.map(({ field, old_value: oldValue, new_value: newValue }) =>
    `${field} ${oldValue && `${oldValue} \u2192 `}${newValue || "none"}`);
  if (event.kind === "LINK_FAILED") {
    texts.push(`${formatNumber(event.moved_count)} moved, ${formatNumber(event.down_count)} down`);
  } else if (event.kind === "RESERVED") {
    texts.push(`${formatNumber(event.bandwidth_mbps)} Mbit/s`);
  } else if (event.reservation_id && event.cause !== "REQUEST") {
    texts.unshift(formatName(event.cause));
  }
  return createElement("span", {}, texts.join(", "), ...event.reservation_id && event.link ? [": ", createLinkAction(event.link, event.cause)] : []);
}

export function createDiscardNote({ discarded_until: time }) {
  return time ? [createElement("p", { class: "muted row-note" }, `Events up to ${formatTime(time)} may have been discarded.`)] : [];
}

// The page has its newest event first.
export function createEventTable(page, pager, hasSubjects) {
  return [
    createTable(["Time", "Event", ...hasSubjects ? ["Subject"] : [], "Actor", "Details"], page.events.map((event) =>
      [createTime(event), createKind(event), ...hasSubjects ? [createSubject(event)] : [], event.actor, createDetails(event)]),
    pager.describeEmptyPage(page.next_page_token)),
    pager.createButtons(page.next_page_token),
    ...page.next_page_token ? [] : createDiscardNote(page)];
}

// A named tenant has only the events of its reservations.
export async function updateEvents(signal) {
  const omitsReservations = await canReadNetwork(signal);
  const page = await fetchJson(formatPath("events",
    { omit_reservations: omitsReservations, newest_first: true, page_size: ROW_COUNT, page_token: eventPager.token }), signal);
  if (!omitsReservations) {
    getElement("events-heading").textContent = "Changes of this tenant's reservations";
  }
  updateChildren("event-table", ...createEventTable(page, eventPager, true));
}
