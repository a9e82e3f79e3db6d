// Reads the HTTP API of the controller that served this page.
import { recordResponse, token } from "./token.js";

export const MAX_VIEW_AGE_MILLIS = 500;
const REQUEST_TIMEOUT_MILLIS = 7000;

// What the token may read does not change, so any status tells it.
let firstStatus = null;

// Replaces the browser's own text for a refused, cut or timed-out request, or a proxy's error page.
function throwNoAnswer() {
  throw new Error("The controller that serves this page does not answer");
}

export async function fetchJson(path, signal, timeoutMillis = REQUEST_TIMEOUT_MILLIS) {
  if (token && !/^[ -~]+$/.test(token)) {
    throw new Error("the token has a character outside printable ASCII, such as a curly quote");
  }
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.any([signal, AbortSignal.timeout(timeoutMillis)]),
  }).catch(throwNoAnswer);
  recordResponse(response.status);
  const body = await response.json().catch(throwNoAnswer);
  signal.throwIfAborted();
  if (!response.ok) {
    throw Object.assign(new Error(`${body.reason}: ${body.message}`), { reason: body.reason });
  }
  return body;
}

// The status section can be a poll interval older than a reply, so it cannot tell what that omits.
export function fetchWithStatus(path, signal, fetchBody = fetchJson) {
  return Promise.all([fetchBody(path, signal), fetchJson("v1/status", signal)]);
}

// Returns false for the token of a named tenant.
export async function canReadNetwork(signal) {
  firstStatus ??= await fetchJson("v1/status", signal);
  return !firstStatus.readiness_only;
}

// Returns null for NOT_FOUND.
export function fetchIfPresent(path, signal) {
  return fetchJson(path, signal).catch((error) => error.reason === "NOT_FOUND" ? null : Promise.reject(error));
}

// An id belongs in the query, since a path cannot hold one such as "..".
export function formatPath(route, parameters) {
  return `v1/${route}?${new URLSearchParams(parameters)}`;
}
