// Reads the HTTP API of the controller that served this page.
import { getElement } from "./elements.js";

export const MAX_VIEW_AGE_MILLIS = 500;
const REQUEST_TIMEOUT_MILLIS = 7000;

let acceptedToken = null;

// Replaces the browser's own text for a refused, cut or timed-out request, or a proxy's error page.
function throwNoAnswer() {
  throw new Error("The controller that serves this page does not answer");
}

// The form stays available until the controller has accepted the stored token.
export async function fetchJson(path, signal, timeoutMillis = REQUEST_TIMEOUT_MILLIS) {
  const token = sessionStorage.getItem("token");
  let response;
  try {
    if (token && !/^[ -~]+$/.test(token)) {
      throw new Error("the token has a character outside printable ASCII, such as a curly quote");
    }
    response = await fetch(path, {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.any([signal, AbortSignal.timeout(timeoutMillis)]),
    }).catch(throwNoAnswer);
  } finally {
    if (!signal.aborted) {
      const isRefused = response?.status === 401;
      acceptedToken = response?.ok ? token : isRefused ? null : acceptedToken;
      getElement("token-form").hidden = !isRefused && token === acceptedToken;
    }
  }
  const body = await response.json().catch(throwNoAnswer);
  signal.throwIfAborted();
  if (!response.ok) {
    throw Object.assign(new Error(`${body.reason}: ${body.message}`), { reason: body.reason });
  }
  return body;
}

// A reply omits the faults of stale switches, and unreachable switches if its controller is not
// ready. The status section can be a poll interval older than the reply, so it cannot decide that.
// The status of a named tenant has no view age.
export async function fetchWithFaults(path, signal) {
  const [body, status] = await Promise.all([fetchJson(path, signal), fetchJson("v1/status", signal)]);
  return [body, status.ready && !status.readiness_only && status.view_age_ms < MAX_VIEW_AGE_MILLIS, status];
}

// Returns null for NOT_FOUND.
export function fetchIfPresent(path, signal) {
  return fetchJson(path, signal).catch((error) => error.reason === "NOT_FOUND" ? null : Promise.reject(error));
}

// An id belongs in the query, since a path cannot hold one such as "..".
export function formatPath(route, parameters) {
  return `v1/${route}?${new URLSearchParams(parameters)}`;
}
