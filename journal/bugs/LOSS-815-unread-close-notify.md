# LOSS-815: an unread `close_notify` passed the probe of the caller

**Found by** a model engineer who reviewed the fix of LOSS-601, by reading, and then with a test on real sockets. It was not shown on separate processes.

**How it showed.** An HTTPS caller closed its TLS session, and the alert arrived. Its abandoned write was still repeated with a newer fence, so it could undo a later one.

**Cause.** A FIN changes the state of the socket at once, but a `close_notify` is data until the event loop reads it. A busy loop ran the renewal and the probe before its next read, and a near caller's acknowledgement was there at the first look.

**Fix.** With TLS, a probe counts only once every byte that the kernel has received is read, and the session is still open.

**Other places.** HTTP/2 reads its ping's acknowledgement behind the alert. Plain HTTP/1 has no close in its data.

**Test.** `CallerProbeTest.unreadCloseNotifyGetsNoNewFence` fails without the fix.

**Cost.** One addition per read. A TLS client that pipelines so much that the controller stops reading gets `OVERLOADED` instead of a renewal.
