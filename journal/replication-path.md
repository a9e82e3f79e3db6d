# The replication path

## Problem

With 48 replicas in 8 regions, a leader that talks to everyone handles about 100 messages per batch, and each
commit returns through it. On one 32-core machine the cluster as a whole gets 5,000 to 23,000 fsyncs/s, and a
TCP message costs about 15 us.

## Options

Two independent switches in `ConsensusOptions` give four designs. They were compared in the simulator, so the
times contain network and disk delay but no CPU: 48 controllers, 8 regions on a line 5 ms apart (round trips up
to 70 ms), the leader in the fourth, fsync of 1 to 2 ms, W = 25, and 20,000 writes/s of about 20 bytes for one
second from random controllers. The run is deterministic.

| Entries | Commit learned from | p50 ms | p99 ms | Messages/s, all | Messages/s at the leader | Leader sends, MB/s |
|---|---|---|---|---|---|---|
| relays | other relays (default) | 37.7 | 49.3 | 76,000 | 27,000 | 6.6 |
| relays | the leader | 47.2 | 69.1 | 59,000 | 25,000 | 6.1 |
| direct | other relays | 37.3 | 48.9 | 76,000 | 39,000 | 24.2 |
| direct | the leader | 45.7 | 67.6 | 60,000 | 60,000 | 22.6 |

By themselves, direct acknowledgements gain 20 ms at p99 for 28% more messages. Relays cost 0.4 ms and cut the
leader's traffic to 27%. An idle cluster sends about 950 messages/s in every design.

## Choice

Relays with direct acknowledgements. Details that keep the cost down:

- The relay plan travels inside the append, so the leader serializes a batch once and a relay forwards the same
  bytes. Nobody stores a topology that could go stale.
- Only relays and the leader count acknowledgements. A region's other members get one notice per advance, instead
  of eight batches of acknowledgements.
- Answers to heartbeats go to the leader only.
- The leader and the followers' proposals are paced at N x 62.5 us, which bounds the cluster at 16,000 fsyncs/s
  whatever N is. An idle leader sends at once.
- There is no probing state: a rejection rewinds the follower's position and sending resumes at once. Rejections of
  messages from before the rewind are recognized by their round. The round alone was not enough: a log that diverged
  over several terms needs a second rewind within the same round, and one simulator seed repeated the first for ever.
  A hint before the last rewind now always counts.

[commit-latency.md](commit-latency.md) measures each delay on separate machines.

Not tried: sending proposals through the relays too. Pacing allows up to 15,700 proposal messages/s at the leader,
which is over half of what it still handles.

## Elections

A full restart needs 47 of 48 votes, so two concurrent candidates are enough to fail a round, and random timeouts
alone would collide most of the time. Candidates instead start 5 ms apart by rank, and during the pre-vote all but
the one with the newest log and lowest id give way. The first version let a candidate refuse worse ones for as long
as its own pre-vote was open; a scripted trace showed that one whose requests are lost then blocks the others for
ever. It now competes for 150 ms only.

Simulated write gaps at W = 45, seen from the farthest region: 340 ms when the leader's connections close, 700 ms
when it goes silent, and 520 ms to lower W after a whole region dies.

## As built at commit 9f978fd3

### Writes

1. The leader collects admission's blocks, and the ownership commands that controllers send to it.
2. It sends a batch to one relay in each region, which forwards it. It serves its own region directly if that has fewer than three followers or is a majority.
3. Each replica acknowledges to its relay after fsync. A relay sends its region's acknowledgements to the
   leader and to every other relay.
4. Each relay counts them and tells its region. An entry is **committed**, and applied, once a majority holds
   it. It is **visible**, and may be answered, once W confirmed replicas hold it. Only an entry of the current
   term is counted; it carries all earlier ones with it.

The commit and election quorums are never resized, so no choice of W and R can lose a write.
Every append also carries the commit index, for relays that have missed acknowledgements.
A follower whose answer is overdue, by its own fault or its relay's, is served directly for one second.
A follower that lags gets entries from the leader's memory or disk, or pulls a snapshot. Once it is 250 ms behind another follower of its region, the leader
sends only headers, to that follower, which adds the entries from its own memory. That lasts until it has caught up, and at least 5 s.

### Flow control

Heartbeats share a connection with entries, so whatever is queued must drain quickly. A `ThroughputWindow` is a base size plus the bytes that were delivered in about the last 300 ms.

- Admission pauses while the uncommitted entries fill a window with a base of 128 KiB. An excess stays in its queue, where it is shed.
- A follower that catches up, or is stalled, gets entries only within a window of its own, with a base of 64 KiB.
- While a large message, such as a snapshot chunk, arrives, its bytes count as the leader's heartbeat, and the follower keeps acknowledging.
- After 2 s without a complete append, that follower also requests and grants pre-votes, so a majority replaces a leader whose uplink is congested. The timeout grows fourfold after each term in which it expired, in case every link is slow, and resets after 60 s without such a delay.

### Durations and bounds

| Item | Value |
|---|---|
| Batch interval | none when idle; otherwise the largest of 1 ms, N x 62.5 us, and an eighth of the round trip to a majority up to 3 ms |
| Heartbeat | 100 ms |
| TCP keepalive of each peer connection, on Linux | Every 2 s when idle; it closes after 10 s without an acknowledgement |
| Election timeout | 500 ms; 150 ms if the failure detector has reported the leader dead since its last message |
| Wait for the winner of an election | Until the own vote is durable, then 600 ms, or up to 2.7 s after repeated candidacies. Pre-votes are refused until 300 ms after that sync. Votes count for their whole term |
| A relay's wait for its slowest member | A third of the batch interval; half with one member |
| Leader without a quorum steps down, and tells its followers, after | 800 ms |
| Lease | 590 ms at the holder, at least 650 ms at the leader |
| Read timeout | 1.8 s; sooner if too few replicas are reachable |
| Applied entries kept in memory | 24 MiB |
| Entries not yet applied or synced at the leader | Admission pauses at 2 MiB, and appending at 8 MiB |
| Committed entries not yet applied | 8 MiB are delivered; from 24 MiB a follower stores no more |
| Waiting commands | 8 MiB per class; further ones are dropped, and their proposers repeat them |
| Snapshot interval | twice the snapshot's size and at least 32 MiB of log; while no peer reads it, at most 80 MiB or a third of its size; plus up to 47% by controller id |
| Log kept on disk | since the snapshot before the newest |
