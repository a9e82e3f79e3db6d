// The reservations that left the selected link or switch, what became of each, and those still on it.
import { fetchIfPresent, fetchWithStatus, formatPath } from "./api.js";
import { createElement, createTable, formatLink, formatTime, getElement, updateChildren } from "./elements.js";
import { createDiscardNote, createKind, createLinkAction, createTime, formatName } from "./events.js";
import { FAILURE_CAUSES, fetchHits, fetchPreemptions, isLinkOfElement } from "./hits.js";
import { Pager } from "./pager.js";
import { restartSection } from "./polling.js";
import { createReservationAction, createReservationTable, createState } from "./reservations.js";

const ROW_COUNT = 10;
const SHORT_ROW_COUNT = 5;
const HEADINGS = { DRAIN: "Moved by drains", INVENTORY_CHANGE: "Changed by the operator" };

// {switchId, port, label, causes, failure, removalTime}; port 0 selects the whole switch. The last two are
// optional. failure has the number, time and cause of one LINK_FAILED event.
let selection = null;
// The links between the same two elements of the map as the selected one.
let bundleLinks = [];
const hitPager = new Pager("impact", "Newer", "Older");
const preemptionPager = new Pager("impact", "Newer", "Older");
const remainingPager = new Pager("impact");

// A path leaves all of its links, whichever of them has failed.
function createResult(event) {
  const { link, cause } = event;
  return createElement("span", {}, createKind(event),
    ...link && !isLinkOfElement(link, selection) ? [" because of ", createLinkAction(link, cause)] : [],
    cause !== "LINK_DOWN" && FAILURE_CAUSES.includes(cause) ? `, ${formatName(cause)}` : "");
}

async function createHitTable(heading, page, pager, status, signal) {
  const reservations = await Promise.all(page.events.map((event) => fetchIfPresent(formatPath("reservations/", { id: event.reservation_id }), signal)));
  return [
    createElement("h3", {}, heading),
    createTable(["Time", "Reservation", "Result", "State now"], page.events.map((event, index) => [
      createTime(event), createReservationAction(event.reservation_id), createResult(event),
      reservations[index] ? createState(reservations[index], status) : "released"]), pager.describeEmptyPage(page.next_page_token)),
    pager.createButtons(page.next_page_token),
    ...page.next_page_token ? [] : createDiscardNote(page)];
}

export async function updateImpact(signal) {
  if (selection === null) {
    return;
  }
  const { switchId, port, causes, failure } = selection;
  const filter = getElement("impact-down").checked ? { kind: "DOWN" } : {};
  const [hits, preemptions, [remaining, status]] = await Promise.all([
    fetchHits(selection, filter, hitPager.token, ROW_COUNT, signal),
    fetchPreemptions(selection, filter, preemptionPager.token, SHORT_ROW_COUNT, signal),
    // A removed switch keeps its events.
    fetchWithStatus(formatPath("reservations", { switch: switchId, port, page_size: SHORT_ROW_COUNT, page_token: remainingPager.token }), signal, fetchIfPresent)]);
  const heading = failure ? `Hit by the failure at ${formatTime(failure.time)}` : HEADINGS[causes[0]] ?? "Hit by failures or preemptions";
  const [hitTable, preemptionTable] = await Promise.all([
    createHitTable(heading, hits, hitPager, status, signal),
    preemptions.events.length === 0 && preemptionPager.isFirstPage ? []
      : createHitTable(`Preempted anywhere around the time of ${failure ? "this" : "its latest"} failure`, preemptions, preemptionPager, status, signal)]);
  signal.throwIfAborted();
  updateChildren("impact-table", ...hitTable);
  updateChildren("preemption-table", ...preemptionTable);
  updateChildren("remaining-table", createElement("h3", {}, "On it now"),
    ...createReservationTable(remaining ?? { reservations: [] }, remainingPager, status));
}

export function selectFirstPages() {
  [hitPager, preemptionPager, remainingPager].forEach((pager) => pager.selectPage());
  if (selection !== null) {
    restartSection("impact");
  }
}

export function selectElement(element, links = []) {
  selection = { causes: FAILURE_CAUSES, ...element };
  bundleLinks = links;
  getElement("impact-subject").textContent = element.label;
  getElement("impact-links").hidden = links.length < 2;
  getElement("impact-links").replaceChildren(...links.map((link) => new Option(formatLink(link), undefined, false, isLinkOfElement(link, element))));
  selectFirstPages();
  getElement("impact").scrollIntoView({ block: "nearest", behavior: "smooth" });
}

export function selectSwitch(id) {
  selectElement({ switchId: id, port: 0, label: id });
}

export function selectLink(index, links = bundleLinks) {
  selectElement({ switchId: links[index].source, port: links[index].source_port, label: formatLink(links[index]) }, links);
}
