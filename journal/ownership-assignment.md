# Who assigns switch owners

## Problem

When a region fails, about 3,750 of 30,000 switches need new owners, and the budget from fault to
reconciled is 1.5 s, of which a pause spends 700 ms on detection. Only a connected controller may own a
switch, and only that controller knows that it is connected.

## Options

1. **Each standby claims, after a delay that depends on its rank.** The first plan; not built. A standby
   does not know who else is connected, so ranks are guesses. Each rank must wait a commit (about 60 ms)
   or race, an even spread needs the other controllers' counts, and one controller with broken links
   claims switches from healthy owners.
2. **Connections and suspicions as log entries.** Not built. Every controller could then compute the same
   choice, but a failover needs two commits in sequence. A controller that restarted and is not ready
   cannot replace its old entry, so it would keep attracting switches.
3. **Reports to the leader, which assigns.** Built. A report is a whole bitmap (3,750 bytes at 30,000
   switches) twice a second: about 350 KB/s at the leader of 48 by calculation, so there are no deltas
   and no loss handling. The leader is needed for the commit anyway.

## Result

In simulated time, with 48 controllers, 30,000 switches and 30 ms per message, the 3,750 switches of a
failed region move in one command within 200 ms of detection. When the region returns they move back at
150 per second, end within 12.5% of the mean per controller, and then stop moving.

A takeover needs the suspicion of a majority. With that rule replaced by "any controller suspects", the
test of one-sided connectivity on 9 controllers moves 312 of 900 switches; with it, none.

## Cost

If the leader fails together with an owner, the failover waits for the election. So would any claim.

## Where a failover's time goes

Polling `status` could not tell a failover from the rebalancing that follows it, so successors now log each takeover. Setup: 9 controllers in
3 regions with `wan.json` on 14 cores, 3,000 switches, 20,000 reservations, 400 requests/s; 9019b83 and fd8d119 alternately. The
second lists the tables during the read barrier, and plans as soon as a report adds a suspicion. Times are ms from the fault to the last
reconciled switch.

| Fault | Switches | Before | After | Of which after the assignment |
|---|---|---|---|---|
| 2 followers paused | 455 to 539 | 878, 920, 887 | 857, 903, 882 | 66 to 95 |
| 2 followers killed | 824 to 880 | 273, 218, 214 | 236, 242, 203 | 76 to 143 |
| Leader paused | 389 to 410 | 828, 778, 876 | 856, 862, 862 | 65 to 85 |

After a kill, the proposal comes after 73 to 97 ms instead of 112 to 169, but the totals do not differ beyond their variation. Listing during the barrier
gained nothing here, where a listing takes a few ms; it can save at most the listing's duration. I had suspected the scan of the records, which takes about
10 ms. A pause is dominated by the 700 ms timeout. It stays, since 250 ms between heartbeats and a 200 ms pause must fit it with a margin.

The slow case needs a high ownership W. If fewer than W controllers survive, no epoch is visible until W is lowered, and a new leader first waits
700 ms for the leases of its predecessor. On an overloaded machine, with the leader among two failed controllers, fencing then came 0.8 to 1.1 s after the
assignment. Voters could report how long they have not acknowledged any leader, which would shorten that wait; this is not built. Fencing with an
epoch that is only committed would let a later owner read return the previous epoch.

## Rebalancing after a start

With 24 controllers and 15,000 switches, rebalancing ran for minutes after `local up`. On a busy host a switch's connections open more than 200 ms apart,
so many first owners were remote. While much of the network is connecting, assignment now waits for 1 s without a new connection. With 9 controllers and
3,000 switches (one run each), the owners had 271 to 384 switches 8 s after the start, with 15 moves a second; now they have 333 or 334, and nothing moves.

A move also left its switch without probes until the successor had fenced it, which raised the view's age. The previous owner now vouches
for 600 ms more. It reports no port change in that time, because a change in two epochs delays reads with session tokens. The effect on the age
was not measured.

## As built at commit 9f978fd3

### How owners are chosen

Each controller reports to the log's leader its incarnation, whether it is ready or draining, the
switches connected to it, and the peers that it cannot hear. It reports within 50 ms of a change, and
every 500 ms otherwise. The leader proposes one command at a time, for up to 16,384 switches. A command
skips every switch whose owner changed after it was planned, so duplicates and the commands of a deposed
leader are harmless.

The new owner is a ready controller that is connected to the switch: one in the switch's region if there
is one, and among those the one with the fewest switches. A [drained](../docs/upgrade.md) controller is chosen only if no other one is connected.

| Event | The switch moves |
|---|---|
| The leader and a majority of the members cannot hear the owner | At once |
| The owner restarted, was removed from the cluster, or is drained or [degraded](slow-hosts.md#slow-hosts) | At once |
| The leader has had no ready report from the owner for 5 s | At once |
| The switch has no owner, or its owner is not connected and another controller is | After 200 ms, so that the other connections are reported too |
| A quarter of the switches, and at least 64, had no connection and are connecting, and no controller has failed | When no connection has opened for 1 s, or after 5 s, so that the first owners are regional and balanced |
| The switch needs a new owner and no ready controller is connected | To an interim owner: after 200 ms if its owner has failed, and otherwise after 3 s |
| A connected controller is in the switch's region and the owner is not, or has over 25% fewer switches | Gradually, once that controller has been ready for 3 s, until the difference is 10% |

Rebalancing moves at most 0.5% of the switches per second, or 8 if that is more, with at most 10,000 reservations that start at them, or one switch. The previous owner stops writing at
once, and keeps verifying the switch for 600 ms or until a port changes, so that its view stays fresh while the successor fences it.

A controller that has twice lost its connection to a switch that others still reached gets a **backoff** for that switch, since a connection behind an MTU black hole looks healthy
while it is idle. It is then chosen last, and never by rebalancing. The backoff begins at one minute and doubles with each further loss, up to a day. The leader
forgets it 10 minutes after its end, and a new leader starts without it.

An **interim owner** is an owner without a connection. It reports the switch as unreachable, so that reads of
the topology stay fresh, and it yields as soon as a connected controller is known. An owner that loses
its connection while no other controller has one takes the same role without a new epoch.

### Timing a failover

A controller logs one line when it has reconciled the connected switches that one log entry moved to it from other owners:

    Took over 169 switches from c7 at log index 31883: fenced after 76 ms, tables read after 163 ms, records loaded after 15 ms, reconciled after 183 ms

The durations start when the entry is applied, and each is that of the slowest switch. "Records loaded" includes the read
barrier. A failover ends with the last line, on any controller, that names a failed owner; lines that name only live owners
are rebalancing. The leader's `Proposed new owners` marks the end of detection.
