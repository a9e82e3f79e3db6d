# OUTAGE-710: behind an HTTP/2 balancer, the Java client stays on a failed controller

**Found by** an independent model tester of the API, with haproxy.

**How it showed.** Every write failed with `NO_QUORUM` for as long as one of three controllers was cut off or paused.

**Cause.** The client took a probe for the health of its whole connection. The balancer sent the probes to ready controllers, while the `MultiplexCalls` stream stayed with the failed one.

**Fix.** A stream is judged by its own messages.
- If its results say `unready` while a probe says ready, new calls get a new stream.
- A stream that owes a reply and is silent for 750 ms gets an empty batch, which a controller answers at once. If it is still silent 1 s later, although a probe was answered, it is cancelled.
  Silence alone would not do: a healthy controller may hold a result for 4.5 s.

**Other places.** A watch stayed on a paused controller for the same reason. It now resumes after 6 s without a heartbeat, not counting the time in its consumer. A unary call there is repeated after its 6 s, as before.

**Cost.** One empty batch per second of silence, and a timer per watch.

**Tests.** `ClientFailoverTest`, whose fake controller gives each stream its own state.
