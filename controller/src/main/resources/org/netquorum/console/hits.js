// Finds the events of the reservations that had to leave a link or switch.
import { fetchJson, formatPath } from "./api.js";

const EVENT_PAGE_SIZE = 100;
const MAX_REQUEST_COUNT = 10;
// The event of a preemption names no link, and may precede or follow that of the restoration.
const PREEMPTION_MARGIN_MILLIS = 10_000;
const REMOVAL_MARGIN_MILLIS = 60_000;

export const FAILURE_CAUSES = ["LINK_DOWN", "LINK_SUSPECT", "SWITCH_FAULT", "DELAY_EXCEEDED", "PREEMPTION"];

const fetchEvents = (parameters, signal) => fetchJson(formatPath("events", parameters), signal);
const addMillis = (time, millis) => new Date(Date.parse(time) + millis).toISOString();

export function isLinkOfElement(link, { switchId, port }) {
  const isSelected = (endId, endPort) => endId === switchId && [0, endPort].includes(port);
  return isSelected(link.source, link.source_port) || isSelected(link.target, link.target_port);
}

// The API also selects the events that moved a path onto the element, or left it there.
// One failure has only the events that name its link, which are those that it counts.
function isHit(event, element) {
  const crossesElement = (...paths) => paths.flat().some((hop) =>
    hop.switch === element.switchId && [0, hop.in_port, hop.out_port].includes(element.port));
  const isCause = Boolean(event.link && isLinkOfElement(event.link, element));
  return crossesElement(event.old_path, event.old_standby_path)
    && (isCause || (!element.failure && !crossesElement(event.new_path, event.new_standby_path)));
}

// Returns the number of the last event that can belong to the selected failure, or "" for no limit.
async function fetchLastNumber({ switchId, port, failure }, signal) {
  if (!failure) {
    return "";
  }
  const { events: [next] } = await fetchEvents(
    { switch: switchId, port, kind: "LINK_FAILED", cause: failure.cause, page_token: failure.number + 1, page_size: 1 }, signal);
  return next ? String(next.number - 1) : "";
}

// Returns over rowCount hits of one cause if it finds them, and the number at which the search would continue, or 0.
async function fetchHitsOfCause(selection, parameters, rowCount, signal) {
  const minNumber = selection.failure?.number ?? 1;
  const events = [];
  for (let count = 1, token = parameters.page_token; ; count++) {
    const page = await fetchEvents({ ...parameters, page_token: token }, signal);
    events.push(...page.events.filter((event) => event.number >= minNumber && isHit(event, selection)));
    token = page.next_page_token;
    const nextNumber = Number(token) >= minNumber ? Number(token) : 0;
    if (nextNumber === 0 || events.length > rowCount || count === MAX_REQUEST_COUNT) {
      return { events, nextNumber, discardedUntil: page.discarded_until };
    }
  }
}

// Returns a page of at most rowCount events, newest first. A page token is the number of its first event.
export async function fetchHits(selection, filter, pageToken, rowCount, signal) {
  const { switchId, port, causes, removalTime } = selection;
  const parameters = {
    switch: switchId, port, ...filter, newest_first: true, page_size: EVENT_PAGE_SIZE,
    page_token: pageToken || await fetchLastNumber(selection, signal),
  };
  // A reservation for which a removal had no detour can leave the link afterwards, as if it had failed.
  const queries = [...causes.map((cause) => ({ cause })),
    ...removalTime ? [{ cause: "LINK_DOWN", since: removalTime, until: addMillis(removalTime, REMOVAL_MARGIN_MILLIS) }] : []];
  const results = await Promise.all(queries.map((query) => fetchHitsOfCause(selection, { ...parameters, ...query }, rowCount, signal)));
  // Only above this number have all causes been searched.
  const nextNumber = Math.max(...results.map((result) => result.nextNumber));
  const events = results.flatMap((result) => result.events).filter((event) => event.number > nextNumber)
    .sort((first, second) => second.number - first.number);
  return {
    events: events.slice(0, rowCount),
    next_page_token: String(events[rowCount]?.number ?? (nextNumber || "")),
    discarded_until: results.map((result) => result.discardedUntil).sort().at(-1),
  };
}

// Returns a page of the preemptions in the whole network during the selected or else the latest failure.
export async function fetchPreemptions(selection, filter, pageToken, rowCount, signal) {
  const newest = { switch: selection.switchId, port: selection.port, newest_first: true, page_size: 1 };
  const failure = selection.failure
    ?? (selection.causes.includes("PREEMPTION") && (await fetchEvents({ ...newest, kind: "LINK_FAILED" }, signal)).events[0]);
  if (!failure) {
    return { events: [], next_page_token: "" };
  }
  const { events: [last = failure] } =
    await fetchHits({ ...selection, failure, causes: [failure.cause] }, {}, "", 1, signal);
  return fetchEvents({
    cause: "PREEMPTION", ...filter, newest_first: true, page_size: rowCount, page_token: pageToken,
    since: addMillis(failure.time, -PREEMPTION_MARGIN_MILLIS), until: addMillis(last.time, PREEMPTION_MARGIN_MILLIS),
  }, signal);
}
