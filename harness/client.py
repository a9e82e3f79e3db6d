"""A client of both APIs that records every request and reply. It never retries."""

import http.client
import json
import random
import ssl
import threading
import urllib.parse

from harness.waiting import get_time

TIMEOUT_SECONDS = 8


class Recorder:
    """Sends requests and appends one event per request to `events`.

    An event has `op`, `url`, `id`, `request`, `start`, `end`, `status`, `reply` and `outcome`.
    The outcome is OK, an error reason, NOT_SENT (no connection) or NO_REPLY (it may take effect).
    The last two have `timed_out`, and `connection_time`: the start of the last request that opened
    the connection or received a part of a reply on it.
    With a `grpc_client`, a random half of the requests that have a gRPC method use it; their `status`
    is the name of the gRPC status.
    """

    def __init__(self, urls, token=None, authority=None, grpc_client=None):
        self.urls = urls
        self.events = []
        self.grpc_client = grpc_client
        self._token = token
        self._tls_context = ssl.create_default_context(cafile=authority)
        self._thread_state = threading.local()

    def record_event(self, op, **fields):
        now = get_time()
        event = {"op": op, "start": now, "end": now, "outcome": "OK", **fields}
        self.events.append(event)
        return event

    def record_expectation(self, name, actual, expected, detail=None):
        self.record_event("expectation", name=name, actual=actual, expected=expected, detail=detail)

    def call_grpc(self, op, url, request, token=None, **fields):
        event = {"op": op, "url": url, "request": request, "start": get_time(), **fields}
        message = {**request, "id": fields["id"]} if "id" in fields else request
        event.update(self.grpc_client.call_method(op, url, message, TIMEOUT_SECONDS, token), end=get_time())
        self.events.append(event)
        return event

    def call_concurrently(self, op, url, ids, request):
        """Starts one gRPC call per id, and then waits for all. An event's `end` can be later than its reply."""
        calls = [
            (
                {"op": op, "url": url, "id": each, "request": request, "start": get_time()},
                self.grpc_client.start_method(op, url, {**request, "id": each}, TIMEOUT_SECONDS),
            )
            for each in ids
        ]
        for event, await_result in calls:
            self.events.append({**event, **await_result(), "end": get_time()})

    def send_request(
        self, op, url, method, path, request=None, *, token=None, cookies=None, timeout_seconds=None, **fields
    ):
        """`request` is the query of a GET or DELETE, and otherwise the body (JSON or bytes).

        `token` replaces the recorder's token. `cookies` is a SimpleCookie that the reply updates.
        A request with `cookies` or `timeout_seconds` always uses HTTP.
        """
        needs_http = cookies is not None or timeout_seconds
        if not needs_http and self.grpc_client and self.grpc_client.has_method(op) and random.random() < 0.5:
            return self.call_grpc(op, url, request or {}, token, **fields)
        token = token or self._token
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        if cookies:
            headers["Cookie"] = "; ".join(f"{name}={cookie.value}" for name, cookie in cookies.items())
        body = None
        if method in ("GET", "DELETE"):
            path += (
                "?"
                + urllib.parse.urlencode(
                    {key: json.dumps(value) if isinstance(value, bool) else value for key, value in request.items()}
                )
                if request
                else ""
            )
        elif isinstance(request, bytes):
            body, request = request, {"raw": request[:200].decode("latin-1")}
        else:
            body = json.dumps(request).encode()
        event = {
            "op": op,
            "url": url,
            "request": request or {},
            "start": get_time(),
            "outcome": "NOT_SENT",
            "status": 0,
            "reply": {},
            **fields,
        }
        connections = vars(self._thread_state)
        connection, connection_time = connections.pop(url, (None, 0))
        try:
            if event["start"] - connection_time > 5:
                connection_time = event["start"]
                connection = self._open_connection(url)
            event["outcome"] = "NO_REPLY"
            connection.request(method, path, body, headers)
            connection.sock.settimeout(timeout_seconds or TIMEOUT_SECONDS)
            response = connection.getresponse()
            if cookies is not None:
                cookies.load(response.getheader("Set-Cookie", ""))
            connection_time = event["start"]
            text = response.read().decode()
            is_json = "json" in response.getheader("Content-Type", "")
            reply = json.loads(text) if is_json else {"text": text[:200]}
            event.update(
                status=response.status,
                reply=reply,
                outcome="OK" if response.status == 200 else reply.get("reason", "NO_REASON"),
            )
            connections[url] = connection, connection_time
        except (OSError, http.client.HTTPException) as error:
            if connection:
                connection.close()
            event.update(
                reply={"message": repr(error)},
                timed_out=isinstance(error, TimeoutError),
                connection_time=connection_time,
            )
        event["end"] = get_time()
        self.events.append(event)
        return event

    def _open_connection(self, url):
        address = urllib.parse.urlsplit(url)
        if address.scheme == "https":
            connection = http.client.HTTPSConnection(address.netloc, timeout=TIMEOUT_SECONDS, context=self._tls_context)
        else:
            connection = http.client.HTTPConnection(address.netloc, timeout=TIMEOUT_SECONDS)
        connection.connect()
        return connection

    def call_reservation(self, op, url, reservation_id, request=None, **fields):
        method = {"reserve": "PUT", "resize": "PATCH", "release": "DELETE", "get": "GET"}[op]
        path = "/v1/reservations/" + urllib.parse.quote(reservation_id, safe="")
        return self.send_request(op, url, method, path, request, id=reservation_id, **fields)

    def read_path(self, op, url, path, query=None, **fields):
        return self.send_request(op, url, "GET", path, query, **fields)

    def read_owner(self, url, switch):
        return self.read_path("owner", url, f"/v1/switches/{switch}/owner", id=switch)

    def list_reservations(self, choose_url, page_size, **fields):
        """Reads all pages and records them as one `listing` event; returns None after an error."""
        start, reservations, token = get_time(), [], ""
        while True:
            page = self.read_path(
                "page", choose_url(), "/v1/reservations", {"page_size": page_size, "page_token": token}
            )
            if page["outcome"] != "OK":
                return None
            reservations += page["reply"]["reservations"]
            token = page["reply"]["next_page_token"]
            if not token:
                return self.record_event("listing", start=start, reply={"reservations": reservations}, **fields)
