# OUTAGE-800: jumbo probes kept a large cluster from starting

**Found by** the first run with 48 controllers after the fix of [LOSS-640](LOSS-640-jumbo-packets.md). No release had it.

**Symptom.** Five minutes after the start, a third of 120,000 links were not fresh. One controller closed 259 connections with "the switch does not read its messages", and 140 for requests that had no answer in 10 s. Nearly all were switches with many ports.

**Cause.** A measurement of the MTU sends 9,242 bytes, and after 250 ms without a return five frames of about 9 KB, up to four times. With 64 ports, one attempt is 3 MB in front of the switch's echoes and barriers.
A late switch thus got more probes, became unreachable or lost its connection, and the next connection measured every port again. Every takeover did the same, although it inherited the result.

**Invariant.** A switch has at most 64 KB of probes that it has not processed, besides one periodic probe per port, and lateness lowers the rate of probes.

**Fix.**

| Part | What it bounds |
|---|---|
| `ProbeWindow` | The padded bytes per switch. A return frees its bytes, and an answer to a later request frees those of lost probes |
| A padded retry waits until the switch has answered a request from after the timeout | Retries of probes that are only queued |
| Measurements have their own queue: 2,500 steps a second, and 100 while the local feed is over 400 ms old | The load of a start or a mass recovery. A link without any result waits there before its verification; no other verification is slowed |
| A new owner that inherits `VERIFIED`, from a report of the last 5 s, sends one short probe after 1 to 9 s. If the MTU was the largest, only its next round measures | A takeover sends no probe at once. An older result is still checked at once, since nobody may have seen a cable move |
| The period is 50 s, instead of 40 to 60 s | With those 9 s, a link is still probed within a minute |

**Result.** With 48 controllers, 30, 34 and 32 s passed in three runs from the first reconciled switch until 95% of the links were fresh and probed; 0.4.0 took 23 s. The parts were not timed separately.

**Tests.** `SwitchProberTest`: `switchThatDoesNotReadGetsOneWindowOfProbes`, `lostProbesFreeTheWindowOnceTheSwitchAnswers`, the two of a late feed, and the two of a new owner.

**Cost.** A controller verifies 2,500 new ports a second instead of 20,000, and 100 while its feed is late. That concerns added links, and a restart of all controllers.
A link whose MTU was changed without a loss of carrier is measured up to a minute after a change of owner, not at once.

**Failed attempts.** Short retries first waited for an answer too. That saved 240 bytes per port, and delayed the verdict on a silent switch's links by 3 s after its return; an existing test showed it.

The first version verified a new link at once and delayed only its measurement. A link of 9004 then counted as 1604 for up to 50 s, and its new paths got segments that drop jumbo packets, which would have widened LOSS-640.
Leaving it unmeasured instead was no better: after 10 s, all paths on an unmeasured link convert to one label.
