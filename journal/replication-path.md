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
