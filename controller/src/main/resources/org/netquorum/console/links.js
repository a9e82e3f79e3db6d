// The tables of the failed and the fullest links.
import { fetchJson, formatPath } from "./api.js";
import { createElement, createRowNote, createTable, formatNumber, updateChildren } from "./elements.js";
import { createLinkAction } from "./events.js";
import { setFailedLinks } from "./map.js";

const ROW_COUNT = 8;
const MAX_FAILED_LINK_COUNT = 5000;

export async function updateFailures(signal) {
  const page = await fetchJson(formatPath("links", { down: true, page_size: 2 * MAX_FAILED_LINK_COUNT }), signal);
  // Both directions of a link are adjacent, unless one changed while the reply was built.
  const links = page.links.filter((link, index) =>
    link.source !== page.links[index - 1]?.target || link.source_port !== page.links[index - 1].target_port);
  updateChildren("failure-table",
    createTable(["Link", "Mbit/s"], links.slice(0, ROW_COUNT).map((link) => [createLinkAction(link), formatNumber(link.capacity_mbps)])),
    ...createRowNote("first", ROW_COUNT, page.next_page_token ? null : links.length, links.length <= ROW_COUNT),
    ...page.next_page_token ? [createElement("p", { class: "bad" }, `The map marks only ${formatNumber(links.length)} of the failed links.`)] : []);
  setFailedLinks(links);
}

export async function updateLinks(signal) {
  const [{ links }, status] = await Promise.all([
    fetchJson(formatPath("links", { fullest: true, page_size: ROW_COUNT }), signal), fetchJson("v1/status", signal)]);
  updateChildren("link-table", createTable(["From \u2013 to", "Mbit/s", "Booked"],
    links.map((link) => {
      const share = (link.reserved_mbps + link.retiring_mbps) / Math.max(1, link.capacity_mbps);
      return [createLinkAction(link), formatNumber(link.capacity_mbps),
        createElement("span", {}, createElement("meter", { value: share, high: 0.9, optimum: 0 }), `${(100 * share).toFixed(1)}%`)];
    })),
    ...createRowNote("fullest", links.length, 2 * status.link_count, links.length < ROW_COUNT || links.length === 2 * status.link_count));
}
