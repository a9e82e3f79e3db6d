# Why the view turns stale when CPU is short

**Problem.** With 48 controllers, 30,000 switches and their emulators on 32 cores, a storm or a partition makes most of the view stale, and reads are refused for their age ([OUTAGE-22](bugs/OUTAGE-22-storm-makes-view-stale.md)).

**Method.** Full-size runs, with a sampling profile of three controllers and the log of safepoints. Each run had many changes by others, and the host withheld up to 8 cores, so only counts and the profile's shares are attributable.

## Where the time goes

| Cores | Idle | Storm of 40,000 events/s |
|---|---|---|
| Switch threads of the controllers | 6.3 to 7.5 | 10.5 |
| Of that, the view and the parsing of its messages | | 2.5 |
| Switch threads of the emulators | 3.5 | 5.1 |
| Consensus threads | 2.2 | 2.6 |

Most of the cost is there without a storm. An echo takes 45 to 60 us at the controller: 43% in the kernel, 17% in Netty, and no method of ours has more than 1.5%.

**The margin.** That cluster sends echoes every 260 ms. The relays and the longest round trip bring the age to a median of 310 ms and a maximum of 390 ms, and a value is stale at 475 ms.
Young collections stopped each controller for 80 to 190 ms every 3 to 7 s under a load of writes, and for up to 476 ms in the faults. Each such pause makes one feed stale, and that of a relay most feeds. The time to reach the safepoint was mostly below 20 ms.

**Refusals.** A controller now logs the reason of one refused read per 5 s. In a run whose switch threads waited for a core 70% of the time, 62% of those lines named late switches, and 38% the inventory, whose median age was 1.5 s.
Its verification is a read of the log, so no reply without `partial` is possible while such reads take over 475 ms. These lines do not cover a reply that ages in its encoder.

## Changes

| Change | Gain by itself | Cost |
|---|---|---|
| [Probes have a window and yield to a late feed](bugs/OUTAGE-800-jumbo-probes-prevent-start.md) | The cluster starts. A takeover sends no probe at once, and 60 bytes per port later | See there |
| A replica parses a delta once, compares ports as bytes, overlaps its cache misses in two passes, and stores a link's end without reading it | 880 ns per report before and 590 after, in a loop over 24 tables of the full size. The bytes and the single parse gave 720 | One short-lived object per report |
| The owner updates only the port that changed, not all 64 | Together with the row above, the view's part of the storm fell from 2.5 to 1.6 cores, in one run each | |
| Within a region, the flaps of damped ports wait for the next heartbeat | In `EventStormTest`, they add no message to a region's idle rate. By counting, that is up to 5,000 of the storm's 17,000 messages a second | Such a flap is visible up to 16 ms later. With the next row, the p99 went from 56 to 60 ms |
| A flush does not advance the watermark | Up to two of three scans of the owned switches in a storm; each third was 1.5% of the thread | The age's p99 in a simulated storm rose from 264 to 278 ms |
| Only a read that meets an unreachable switch shortens the period of the epochs' verification | By counting, 10,000 fewer consensus messages a second while all 48 controllers serve reads | The first such read can wait for one read of the log |
| A verification starts without a detour through the state thread | That thread's backlog adds to the inventory's age once, not twice. Not timed | |
| Sixteen neighboring ports share the phase of their periodic probe | One write instead of up to 16. Not timed | |
| [A returning relay overlaps with its predecessor](bugs/OUTAGE-802-returning-relay-delays-feeds.md) | Healing no longer uses up the margin | See there |

## Wrong guesses

| Guess | Evidence against it |
|---|---|
| The storm's reports are what overloads the switch threads | They were a quarter of them. The idle echoes are more than half |
| Threads of a low priority delay safepoints | The collections themselves take the time |
| A returning relay alone makes the majority stale | In simulated time, `FeedRepair` keeps it fresh at the local cluster's echo period |
| The comparison of ports is cheap, since their results are shared instances | A record's `equals` took 4% of the thread |

## Options that were not built

| Option | Why not |
|---|---|
| No report for the flaps of a damped link | Each state of the storm lasts 300 ms, and a read must show it within its age. Holding the link `DOWN` would be a wrong answer, and a delay within the age bound merges almost nothing |
| A watermark per probe phase | After a pause of 200 ms, about a third of a feed would be stale instead of all. But a read of a region needs every switch, and a request already waits only for the lateness itself. It needs a new peer format, and a slot per phase |
| Fewer echoes, or a heartbeat of 32 ms | Either takes its saving from a margin that is already too small |
| Writing echoes past Netty's pipeline | At most 8% of the thread, for a second path that TLS cannot use |

## What stands in the way

Reads are still refused in the storm on one machine: 11%, 49% and, in the third run, 3% of them, before their clients' retries. The echoes alone take a third of the machine, and the pauses exceed the margin.
A controller with a machine of its own sends echoes every 120 ms, which more than doubles the margin.
