"""Clients of the gRPC watch streams."""

import random

from harness.grpc_client import convert_message
from harness.waiting import get_time

STREAM_SECONDS = 2


class ReservationWatcher:
    """Resumes at another controller after each failure or timeout, and keeps the state that it was sent."""

    def __init__(self, recorder, index):
        self.recorder = recorder
        self.index = index
        self.resume_index = 0
        self.reservations = {}

    def read_stream(self, *_):
        url, start = random.choice(self.recorder.urls), get_time()
        for message in self.recorder.grpc_client.read_stream(
            "watch_reservations", url, {"resume_index": self.resume_index}, STREAM_SECONDS
        ):
            self.recorder.record_event("watch", url=url, watcher=self.index, stream_start=start, reply=message)
            apply_message(self.reservations, message)
            self.resume_index = message["resume_index"]
        return 0.05

    def list_differences(self, reservations):
        """Returns the ids whose watched value differs from the one in `reservations`, apart from faults."""
        listed, watched = (
            {each["id"]: {**each, "faults": None} for each in values}
            for values in (reservations, list(self.reservations.values()))
        )
        return [key for key in {*listed, *watched} if listed.get(key) != watched.get(key)]


def read_full_state(recorder, url, ids):
    """Starts a watch, and records the reservations `ids` of its full state as one `full_state` event."""
    start, reservations = get_time(), []
    for message in recorder.grpc_client.read_stream("watch_reservations", url, {}, STREAM_SECONDS, lambda raw: raw):
        reservations += [convert_message(each) for each in message.changed if each.id in ids]
        if message.resume_index:
            recorder.record_event("full_state", start=start, url=url, reply={"reservations": reservations})
            return


def apply_message(reservations, message):
    if message["reset"]:
        reservations.clear()
    for reservation_id in message["released_ids"]:
        reservations.pop(reservation_id, None)
    reservations.update((each["id"], each) for each in message["changed"])


def watch_owners(recorder, url, session):
    """Records every owner that one controller shows."""
    for message in recorder.grpc_client.read_stream(
        "watch_owners", url, {"resume_index": session.get("resume_index", 0)}, 4 * STREAM_SECONDS
    ):
        session["resume_index"] = message["resume_index"]
        for owner in message["changed"]:
            recorder.record_event("owner_change", url=url, reply=owner)
    return 0.05
