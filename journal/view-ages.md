# Bounding the age of a relayed value

## Problem

An age label must never be too low, although a value crosses up to three controllers (owner, its relay,
the reader's relay), any of which may pause or have its clock stepped. It must also stay under 300 ms at
p99, of which the echo period of the switches takes 160 ms and the longest round trip 67 ms.

## Options

| Option | Result |
|---|---|
| The sender states an age, and the receiver counts from the receipt | Wrong: time in the network and in a paused receiver's socket is lost. Kept as a seeded bug in `AgeTruthfulnessTest`, which catches it. |
| Estimate each peer's clock offset, and send the owner's timestamp | My first plan. Rejected on paper: a forward step of the owner's clock makes later watermarks look newer than they are. |
| Echo a timestamp and credit the time for which it was held, as NTP does | Rejected on paper for the same reason: a step during the hold inflates the credit. Clamping the credit is safe at the owner but not at a relay, whose value is itself derived. |
| Keep a history of each peer's timestamps, and echo the last one before the vouch | Safe, but a new relay has no history. Its first usable watermark comes a whole echo period later, which would pass 500 ms on every relay failure. |
| Echo the newest timestamp, state the age at sending, and credit nothing | Chosen. Each hop adds at most one message interval to the label; every error makes it larger. |

## Evidence

`AgeTruthfulnessTest` compares labels with true event times under pauses, steps of up to 73 minutes, rate
errors of 0.2%, 5% loss, delays, partitions, restarts and handovers. 300 seeds gave no label that was too
low. Two seeded bugs fail it. In `EventStormTest` the age p99 is 282 ms.

## Consequences

- Exceptions to the watermark are a flag in the switch's report, not a list beside the watermark. A list would
  be repeated in every heartbeat, and longest when the cluster is overloaded.
- An owner includes a switch only if it vouched after every earlier watermark. A replica can then keep the
  maximum watermark from any path, with no per-switch work.
- Proving that time *has* passed needs a lower bound, which a clock that can step does not give. Session
  tokens expire by counting timer ticks instead.
- A token with a position per switch would take 100 KB or more at 30,000 switches. One per owner process takes 903 characters
  with 48 controllers. Checking only the owners in the read's scope looked sufficient and is not: a replica
  that lags may not know that the switch has moved.
- At first a demoted owner stopped reporting. On a real cluster whose partition cut only the controllers, the majority took
  over the minority's switches within 2 s, and the minority then refused every read. It now keeps reporting, since port
  status reaches every role. Two owners then observe one switch, and the later epoch may be the one behind, so a session that
  has read such an overlapping feed waits out the age bound before it accepts the later epoch.

## Crediting the hold time after all

The third option fails only because the process clock can step. The monotonic clock cannot; it may stop in a suspend, which makes a
credit too small, and that is safe. A sender now subtracts the monotonic time since it received the echoed timestamp, less 1.5% for the rates of both clocks.
The message is unchanged, so 0.1.0 peers gain too. The assumption grows from "no clock is slow" to "no clock is slow or fast" by over 0.5%.

On an idle cluster of 48 on one machine, the oldest feed at a controller was typically 85 to 100 ms older than its own before, and 40 to 55 ms after.

## Waiting instead of refusing

A pause of 100 to 200 ms in an owner or a relay makes a feed stale for a moment. Separate machines refused one read in a storm for that.

| Option | Result |
|---|---|
| Probe more often | On one machine this [caused the staleness](one-machine-throughput.md#the-cause-starved-echo-replies) |
| Leave it to the client's retry | The Java client hides it, but the refusal still happens, and HTTP clients see it |
| Wait until the feed is fresh | Rejected on paper: the reply would leave at an age near 475 ms, and could pass 500 ms while it is encoded |
| **Wait until it is under 400 ms, with a limit that rises to 475 ms in 1.5 s** | Chosen. Only while the owner is alive, so a partition is still refused promptly |
| The same for watches | Tried. A waiting watch withholds other links' events and its heartbeats, and `TopologyWatchTest` failed |

The wait turns a refusal into latency; it does not make the view fresher. With the scheduler problem unfixed it still left 37 refusals.

## As built at commit 9f978fd3

### Load

Owners poll the OpenFlow port statistics of a switch only while someone reads it: 6 to 8 times a
second, until 3 s after the last read. These requests replace the switch's echo requests, unless it refuses them,
leaves one unanswered for 120 ms, or answered the last one after a later probe. A rate needs two readings, so a first read takes at least 100 ms
longer. `load_mbps` is the mean between two readings, and the age starts when the later one
was requested. They are the last two if the switch states its ports' `duration`, which gives the interval. Otherwise the earlier one is the latest of 16 for which
the variation of the switch's response time is within 10% of the interval. Admission never uses it. An unreachable switch has no load: a wider read lists it in `stale_switches`, and a
read of that switch alone fails.

Open vSwitch updates the counters of tunnel and patch ports, which report no speed, only when it revalidates its flow cache. If a link uses such a port, the owner causes a revalidation
by deleting a rule that does not exist, and reads the counters when it would confirm a rule change. The age starts at that deletion, the rate is a mean over 200 ms to 1 s, and a first read takes up to 800 ms.
The rate of such a link is that of its receiving port, since the userspace datapath counts sent tunnel bytes twice, also in `transmitted_bytes`. If the far switch is unreachable, the link is omitted.
A switch that takes about 300 ms to confirm a change, for a large flow cache or its `flow_cache_lag_ms`, therefore has a stale load. An owner that is no longer the master reports no load for that switch.

A read makes up to three attempts to get readings of at most 380 ms. The topology names the owner to ask: if that of a switch is stale,
an attempt without `partial` first waits as a topology read does, so these waits can add up to 4.5 s.
