# Switch reports stay encoded

**Problem.** At 40,000 events/s, 48 controllers apply 1.9 million reports per second. Each was parsed into three objects that lived until the
switch's next report, and a relay encoded it again for each of its 12 peers. In a profile of the storm, receiving and sending feeds took 35% of the switch
threads. The controllers paused 1,715 times in 30 s, for a median of 52 ms.

| Option | Result |
|---|---|
| Packed columns in new protobuf fields | Rejected on paper: a 0.1.0 peer would see a delta without reports, and advance its watermark over changes that it lacks |
| `bytes` per report, parsed by the generated code | Not built. Nothing survives, but each report still allocates about five objects |
| **Read the same wire format by hand into one reusable object, and keep each feed's log as bytes** | Chosen. Forwarding is a copy of a range |

`ReportLogTest` compares the hand-written reader with the generated one, and `ViewFuzzTest` damages the encoded deltas.

Receiving and sending fell to 25% of the switch threads, and sending alone from 5.9% to 1.7%. The two profiles are from different states of overload,
so they only rank. What remains is mostly the cache miss on the switch's table entry. This change by itself
[did not reduce the refusals](one-machine-throughput.md#the-cause-starved-echo-replies) at all.

## Validating deltas that are dropped

`Delta` validates its reports before the store knows whether it needs them. Skipping them first would add a third pass to each delta that is applied.
In a simulated second of 40,000 events on 48 controllers, the reports sent were:

| W | 1 | 2 | 6 | 25 | 48 |
|---|---|---|---|---|---|
| Millions | 1.82 | 1.86 | 2.02 | 2.67 | 3.11 |

One copy for each of 47 peers is 1.88 million, so duplicates come from quorum writes. The policy sets W = 1 in a storm, and a higher W only within
2,000 messages/s. The validation stays.
