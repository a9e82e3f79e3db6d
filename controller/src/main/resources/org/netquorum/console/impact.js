// The reservations that left the selected link or switch, what became of each, and those still on it.
import { fetchIfPresent, fetchJson, fetchWithFaults, formatPath } from "./api.js";
import { createAction, createElement, createRowNote, createTable, getElement, updateChildren } from "./elements.js";
import { createDiscardNote, createKind, createLinkAction, createTime } from "./events.js";
import { restartSection } from "./polling.js";
import { createReservationAction, createReservationTable, createState } from "./reservations.js";

const ROW_COUNT = 10;
const REMAINING_ROW_COUNT = 5;
const EVENT_PAGE_SIZE = 100;
const MAX_REQUEST_COUNT = 10;
const HEADINGS = { LINK_DOWN: "Hit by failures", LINK_SUSPECT: "Moved because of lost probes", SWITCH_FAULT: "Hit by switch faults", DRAIN: "Moved by drains" };

// {switchId, port, label, cause}; port 0 selects the whole switch.
let selection = null;
// The page token of the shown page, after those of the newer pages.
let pageTokens = [""];

// The API also selects the events that moved a path onto the element.
function wasOnElement(event, { switchId, port }) {
  return [...event.old_path, ...event.old_standby_path].some((hop) =>
    hop.switch === switchId && (port === 0 || hop.in_port === port || hop.out_port === port));
}

// A path leaves all of its links, whichever of them has failed.
function createResult(event) {
  const { link } = event;
  const isSelected = (switchId, port) => switchId === selection.switchId && [0, port].includes(selection.port);
  const hasOtherCause = link && !isSelected(link.source, link.source_port) && !isSelected(link.target, link.target_port);
  return createElement("span", {}, createKind(event), ...hasOtherCause ? [" because of ", createLinkAction(link, event.cause)] : []);
}

async function fetchHitEvents(signal) {
  const { switchId, port, cause } = selection;
  const events = [];
  let page = { next_page_token: pageTokens.at(-1) };
  for (let count = 0; count === 0 || (count < MAX_REQUEST_COUNT && page.next_page_token !== "" && events.length <= ROW_COUNT); count++) {
    page = await fetchJson(formatPath("events",
      { switch: switchId, port, cause, ...getElement("impact-down").checked && { kind: "DOWN" }, newest_first: true, page_size: EVENT_PAGE_SIZE, page_token: page.next_page_token }), signal);
    events.push(...page.events.filter((event) => wasOnElement(event, selection)));
  }
  // A page token is the number of the first event of its page.
  return { ...page, events: events.slice(0, ROW_COUNT), next_page_token: String(events[ROW_COUNT]?.number ?? page.next_page_token) };
}

export async function updateImpact(signal) {
  if (selection === null) {
    return;
  }
  const { switchId, port, cause } = selection;
  const [page, [remaining, areFaultsKnown]] = await Promise.all([
    fetchHitEvents(signal),
    fetchWithFaults(formatPath("reservations", { switch: switchId, port, page_size: REMAINING_ROW_COUNT }), signal)
      // A removed switch keeps its events.
      .catch((error) => error.reason === "NOT_FOUND" ? [{ reservations: [], next_page_token: "" }, false] : Promise.reject(error))]);
  const reservations = await Promise.all(page.events.map((event) => fetchIfPresent(formatPath("reservations/", { id: event.reservation_id }), signal)));
  signal.throwIfAborted();
  updateChildren("impact-table",
    createElement("h3", {}, HEADINGS[cause] ?? "Changed by the operator"),
    createTable(["Time", "Reservation", "Result", "State now"], page.events.map((event, index) => [
      createTime(event), createReservationAction(event.reservation_id), createResult(event),
      reservations[index] ? createState(reservations[index], areFaultsKnown) : "released"])),
    createElement("p", { class: "pager" },
      pageTokens.length > 1 ? createAction("page", "", "Newer") : "",
      page.next_page_token ? createAction("page", page.next_page_token, "Older") : ""),
    ...page.next_page_token ? [] : createDiscardNote(page));
  updateChildren("remaining-table", createElement("h3", {}, "On it now"), createReservationTable(remaining.reservations, areFaultsKnown),
    ...createRowNote("first", REMAINING_ROW_COUNT, null, remaining.next_page_token === ""));
}

export function selectFirstPage() {
  pageTokens = [""];
  restartSection("impact");
}

export function selectElement(element) {
  selection = element;
  getElement("impact-subject").textContent = element.label;
  updateChildren("impact-table");
  updateChildren("remaining-table");
  selectFirstPage();
  getElement("impact").scrollIntoView({ block: "nearest", behavior: "smooth" });
}

// An empty pageToken returns to the previous page.
export function selectPage(pageToken) {
  pageTokens = pageToken === "" ? pageTokens.slice(0, Math.max(1, pageTokens.length - 1)) : [...pageTokens, pageToken];
  restartSection("impact");
}
