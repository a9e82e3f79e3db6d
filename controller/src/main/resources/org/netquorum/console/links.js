// The tables of the failed and the fullest links.
import { fetchJson, fetchWithStatus, formatPath } from "./api.js";
import { createElement, createRowNote, createTable, formatNumber, updateChildren } from "./elements.js";
import { createLinkAction } from "./events.js";
import { setFailedLinks } from "./map.js";
import { Pager } from "./pager.js";

const ROW_COUNT = 8;
const MAX_FAILED_LINK_COUNT = 5000;

// A page token is the index of the first row.
const failurePager = new Pager("failures");

export async function updateFailures(signal) {
  const page = await fetchJson(formatPath("links", { down: true, page_size: 2 * MAX_FAILED_LINK_COUNT }), signal);
  // Both directions of a link are adjacent, unless one changed while the reply was built.
  const links = page.links.filter((link, index) =>
    link.source !== page.links[index - 1]?.target || link.source_port !== page.links[index - 1].target_port);
  const start = Number(failurePager.token);
  const end = start + ROW_COUNT;
  updateChildren("failure-table",
    createTable(["Link", "Mbit/s"], links.slice(start, end).map((link) => [createLinkAction(link), formatNumber(link.capacity_mbps)]),
      failurePager.describeEmptyPage("")),
    ...createRowNote("first", ROW_COUNT, page.next_page_token ? null : links.length, start > 0 || links.length <= ROW_COUNT),
    failurePager.createButtons(end < links.length ? String(end) : ""),
    ...page.next_page_token ? [createElement("p", { class: "bad" }, `The table and the map have only ${formatNumber(links.length)} of the failed links.`)] : []);
  setFailedLinks(links);
}

export async function updateLinks(signal) {
  const [{ links }, status] = await fetchWithStatus(formatPath("links", { fullest: true, page_size: ROW_COUNT }), signal);
  updateChildren("link-table", createTable(["From \u2013 to", "Mbit/s", "Booked"],
    links.map((link) => {
      // Rounded down, so that only a full link has 100%.
      const percent = Math.floor((1000 * (link.reserved_mbps + link.retiring_mbps)) / Math.max(1, link.capacity_mbps)) / 10;
      return [createLinkAction(link), formatNumber(link.capacity_mbps),
        createElement("span", {}, createElement("meter", { value: percent / 100, high: 0.9, optimum: 0 }), `${percent.toFixed(1)}%`)];
    })),
    ...createRowNote("fullest", links.length, 2 * status.link_count, links.length < ROW_COUNT || links.length === 2 * status.link_count));
}
