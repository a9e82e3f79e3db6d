# Peer connections and failure detection

## Problem

With 48 controllers on one machine there are 2,256 directed pairs, and system calls and wake-ups cost more
than the protocol work. A topology storm must not delay the log.

## Choices

- **One connection per pair and state thread.** Shared I/O threads would add a wake-up on each side of
  every message. The first byte of a connection selects the thread, and precedes TLS so that the socket
  moves before it has any TLS state. That costs one more round trip per connection.
- **One flush per batch of events.** On loopback (shared 32-core machine, load average 15), a single
  200-byte message takes 139 to 165 us at the median from a test thread to a test thread. In batches of 100,
  a message costs 2.1 to 2.9 us. A simulated delay of 5 ms gives 5.5 ms at the median and 6.9 ms at p99.
- **Heartbeats that echo a timestamp, instead of ping and reply.** This halves the idle messages, and any
  other traffic replaces all but one heartbeat a second.
- **Both sides dial.** If only the lower id dialed, a restarted controller would wait for its peers' backoff,
  and a joining one could not connect before the members know it.
- **A connection closes after 3 s of silence.** Otherwise TCP's retransmission backoff keeps it silent long
  after a partition has healed.

## A pause of the local process

Resetting all timers after a pause was rejected: on an overloaded machine, repeated stalls would postpone
detection for ever. Silence instead counts at most 150 ms of any gap. That alone is not enough, because
peers close their connections during a long pause and a closed connection means dead at once. So after a
long pause, a closed connection implicates nobody for 1.5 s.

## One process per member

A new connection used to replace the established one unconditionally. With a cloned controller, the original and the copy
replaced each other at every redial, switches changed owner continually, and nothing named the cause. The hello now carries
the boot's incarnation, and both state threads share one current process per member.

| Rule for a new incarnation | Result |
|---|---|
| Refuse it while a connection of the old one is open | After a host fails silently, its successor waits for the 3 s disconnect timeout. |
| Probe the old process, and wait for the answer | Needs another message and timer, for what the failure detector already knows. |
| **Refuse it while a connection is open and the detector reports the member alive** | An exited process has no connection, so a restart waits for nothing. A silent one is replaced after 700 ms. |

The first refusal proves nothing, since the old host may have failed a moment ago. The error that names both addresses is
raised once refusals have lasted 1.4 s. This rule gives stability and a diagnosis, and not safety: a partition shows each
peer a different process. Safety comes from the incarnations in the log.

## As built at commit 9f978fd3

### Failure detection

Controllers exchange a heartbeat after 200 ms without other traffic. A controller stops hearing a peer when
their connection closes or after 700 ms of silence; after 3 s it closes its connections to that peer and
dials again. Time during which the controller itself was paused does not count as silence. A wrong
suspicion can cost a failover but never safety, which rests on the epochs.

A controller that hears no majority and has lost its leader refuses writes at once. After 0.3 s, or 3 s with a leader, it closes its standby connections, so that switches [dial the majority](../docs/deployment.md).
