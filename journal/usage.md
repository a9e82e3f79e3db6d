# The usage of a reservation

**Problem.** Nothing told how much of its bandwidth a reservation uses, or whether its meter drops packets.

| Option | Cost | Freshness |
|---|---|---|
| Add all meters of a polled switch to the load feed | 56 bytes per meter and poll: 2.8 MB, 6 to 8 times a second, for one read at an ingress with 50,000 reservations | As load |
| Poll the meters that were recently asked for, and replicate the samples | A lease per meter, and a new key type in the load replicas | The first read still waits for two polls |
| **The owner reads that one meter twice, 250 ms apart** | Two small requests per read, and nothing without reads | Measured after the request |

The sizes are calculated, not measured. A sample that is taken after the request is newer than any earlier reply, so the read is monotonic without replicas. The `session_token` of the reply comes from a
topology read of the source, so that a client can pass one token through all its view reads. Unlike other load reads, this one needs a quorum: the reservation and its tenant are read linearizably first.

Open vSwitch resets a meter's counters when it is modified, so a measurement starts again if the meter's id or rate has changed, or a counter has fallen. The interval comes from the meter's `duration`, which the connection's jitter does not affect.
The rule must have the reservation's cookie; otherwise a new reservation could show the traffic of an earlier one with the same match.

A read took 258 to 266 ms on a local cluster, with an `age_ms` of 1 to 4. On Open vSwitch, a stream above a meter of 1 Mbit/s reads as 1 Mbit/s within 25%, with drops (`DatapathContract`).

The forwarding to the owner existed for `move-foreign-rules`, and became `OwnerCalls`.
