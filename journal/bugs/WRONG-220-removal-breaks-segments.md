# WRONG-220: a removal broke the segments on its link

**Problem.** `remove-link` and `remove-switch` promise make before break. The segment entry of a port was a function of the present links, so the far switch
deleted it within a second of the removal, or at its next rule change. A path that had not moved by then lost its packets. Per-hop rules match their port, and were not affected.

**How it was found.** A review of changed tests: `InstalledDelivery` had got an excuse for a table miss at a removed link.
My first regression test passed without the fix, since its move took 50 ms. With 1.5 s per command on the detour, both segment cases failed, and both per-hop cases passed.

On three controller processes, pausing the owner of a switch of the detour before the removal and a second controller after it gave `DROPPED` at the old transit switch. With the fix the same run delivered.

| Option | Verdict |
|---|---|
| Keep the entry for ever | The port may become an access port, whose host could then inject a stack |
| Keep it for some seconds | A move has no bound |
| Keep it while the index has a path on the link | Chosen. A removed switch keeps its other static rules as long |

The switch thread can see the new inventory before the message of the state thread. That message therefore names the *unused* links, so a race keeps the entry.

**Cost.** A removed link books two entries of each switch instead of one.

**Tests.** `FullTableRecoveryTest.removalDeliversThroughout*`, and `InstalledDelivery` without the excuse.
