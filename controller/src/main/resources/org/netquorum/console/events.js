// Tables of events, and the section with those of links, switches, drains and tokens.
import { fetchJson, formatPath } from "./api.js";
import { createAction, createElement, createRowNote, createTable, formatLink, formatNumber, formatTime, updateChildren } from "./elements.js";

const ROW_COUNT = 12;

// By the kind of an event: the cause of the reservations' events that follow from it.
const RESULTING_CAUSES = { DRAIN_STARTED: "DRAIN", LINK_REMOVED: "INVENTORY_CHANGE", SWITCH_REMOVED: "INVENTORY_CHANGE", LINK_CHANGED: "INVENTORY_CHANGE" };

const formatName = (name) => name.toLowerCase().replaceAll("_", " ");

// Returns a button that lists the reservations that left a link or, with port 0, a switch.
export function createImpactAction(switchId, port, label, cause = "LINK_DOWN") {
  return createAction("impact", JSON.stringify({ switchId, port, label, cause }), label);
}

export function createLinkAction(link, cause) {
  return createImpactAction(link.source, link.source_port, formatLink(link), cause);
}

export function createTime(event) {
  return createElement("time", { datetime: event.time, title: event.time }, formatTime(event.time));
}

export function createKind(event) {
  const reason = event.kind === "DOWN" ? ` (${formatName(event.down_reason)})` : "";
  return createElement("span", { class: ["DOWN", "LINK_FAILED"].includes(event.kind) ? "kind bad" : "kind" }, formatName(event.kind) + reason);
}

function createSubject(event) {
  const cause = event.kind === "LINK_FAILED" ? event.cause : RESULTING_CAUSES[event.kind];
  return event.link ? createLinkAction(event.link, cause)
    : event.switch ? createImpactAction(event.switch, event.port, event.switch + (event.port ? `:${event.port}` : ""), cause)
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
export function createEventTable(page, hasSubjects) {
  const isComplete = page.next_page_token === "";
  return [
    createTable(["Time", "Event", ...hasSubjects ? ["Subject"] : [], "Actor", "Details"], page.events.map((event) =>
      [createTime(event), createKind(event), ...hasSubjects ? [createSubject(event)] : [], event.actor, createDetails(event)])),
    ...isComplete ? createDiscardNote(page) : createRowNote("latest", page.events.length, null, false)];
}

export async function updateEvents(signal) {
  const page = await fetchJson(formatPath("events", { omit_reservations: true, newest_first: true, page_size: ROW_COUNT }), signal);
  updateChildren("event-table", ...createEventTable(page, true));
}
