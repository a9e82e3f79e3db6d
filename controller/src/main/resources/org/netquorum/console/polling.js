// Refreshes each section of the page, and marks it while its data is old or its request fails.
import { formatTime, getElement } from "./elements.js";

const POLL_INTERVAL_MILLIS = 2000;
// Counted from the request, so one missed poll exceeds it.
export const MAX_DATA_AGE_MILLIS = 3500;
const AGE_CHECK_INTERVAL_MILLIS = 250;

// By section id: its functions, the running request, the timer of the next, and the outcome of the last.
const polls = {};

// update(signal) fills the section, and onFailure runs while the section is marked.
export function addSection(id, update, onFailure = () => {}) {
  polls[id] = { update, onFailure, abortController: null, timerId: null, dataMillis: null, errorMessage: "" };
}

function markSection(id) {
  const { dataMillis, errorMessage, onFailure } = polls[id];
  const isOld = dataMillis !== null && Math.abs(Date.now() - dataMillis) > MAX_DATA_AGE_MILLIS;
  const hasOldData = dataMillis !== null && (isOld || errorMessage !== "");
  const message = [errorMessage, hasOldData ? `No update since ${formatTime(dataMillis)}` : ""].filter(Boolean).join(". ");
  const error = getElement(id).querySelector(".error");
  if (error.textContent !== message) {
    error.textContent = message;
  }
  // The age is outside the alert, which a screen reader would repeat every second.
  getElement(id).querySelector(".data-age").textContent =
    hasOldData ? ` (the data is ${Math.max(0, Math.floor((Date.now() - dataMillis) / 1000))} s old)` : "";
  getElement(id).classList.toggle("failed", message !== "");
  if (message !== "") {
    onFailure();
  }
}

// Sections fail separately: without a quorum, the status is still available. A refresh aborts the
// previous one, so a late reply or error replaces nothing.
export async function refreshSection(id) {
  const poll = polls[id];
  clearTimeout(poll.timerId);
  poll.abortController?.abort();
  if (document.hidden) {
    return;
  }
  poll.abortController = new AbortController();
  const { signal } = poll.abortController;
  const requestMillis = Date.now();
  const errorMessage = await poll.update(signal).then(() => "", (error) => error.message);
  if (!signal.aborted) {
    Object.assign(poll, { errorMessage, dataMillis: errorMessage ? poll.dataMillis : requestMillis });
    poll.timerId = setTimeout(refreshSection, POLL_INTERVAL_MILLIS, id);
    markSection(id);
  }
}

export function refreshPage() {
  Object.keys(polls).forEach(markSection);
  Object.keys(polls).forEach(refreshSection);
}

// For a section whose subject has changed, so that its rows no longer apply.
export function restartSection(id) {
  getElement(id).querySelectorAll(".data").forEach((container) => container.replaceChildren());
  Object.assign(polls[id], { dataMillis: null, errorMessage: "" });
  refreshSection(id);
}

export function stopPolling() {
  for (const [id, { timerId, abortController }] of Object.entries(polls)) {
    clearTimeout(timerId);
    abortController?.abort();
    delete polls[id];
  }
}

document.addEventListener("visibilitychange", refreshPage);
setInterval(() => Object.keys(polls).forEach(markSection), AGE_CHECK_INTERVAL_MILLIS);
