# OUTAGE-22: storm makes view stale

**Found by** an independent model tester of the failure scenarios.

**How it shows.** 40,000 link events/s, or a burst of wide reads, make the view stale; a few paths were never restored.

**Cause,** as reported; no patch has confirmed it. Not traced. `benchmarks/failure-scenario storm --seed 2701` refused 90 reads for their age, and 28% of its requests failed. 28 of 22,189 reservations were not restored; whether they had a path is unknown.

**Fix.** The storm is open. `known-issues/run OUTAGE-22` is an expected failure, with the whole cluster on one core.

**Attempt.** `storm --controllers 3 --switches 3000 --rate 300 --seed 2701`, on 4 cores of a machine with a load average near 80, refused 21 reads. The client's retries hid them, and the history had no violation. 8 of 6,239 reservations were not restored.
Ages stayed above 400 ms only in the first 12 s. The run cannot separate the storm from the lack of CPU, so nothing was changed for it.

**Second attempt.** 3 controllers, 3,000 switches, 300 requests/s and the full 40,000 events/s ran on 4 otherwise idle cores. With the client's retries, none of 9,020 requests failed for its age; one controller's log shows two stale periods of 1 to 2 s.
The cores were saturated, and each switch thread got a third of one. A profile of 167 samples of that thread showed no queue or repeated work to remove: the time was spread over decoding, publishing and applying reports. Nothing was changed.

## Bursts of reads

**Cause.** Snapshots are taken much faster than they are encoded, so the last replies of a burst passed 500 ms in the encoder's queue. Large JSON replies were also all encoded at once, on up to 200 threads.

**Fix.** `RenewableReply` repeats the read, for up to 10 s, if the reply has waited and is over 400 ms old when its encoder takes it. Large JSON views are encoded on one thread per core.

**Test.** `ViewAvailabilityTest.burstThatWaitsForItsEncoderIsNotRefused`. On 3 controllers that shared 4 busy cores, 6 HTTP bursts of 900 reads of 2,400 links had 298 refusals before the fix. Two runs after it had 2 and 0, and 3,600 gRPC reads had none.

**Cost.** A read in a burst may run several times. A reply whose own encoding takes over 100 ms can still be refused, as in a process that has just started.

## With 48 controllers

The cause is now [traced](../view-under-load.md): collection pauses and waits for a core exceed the 100 ms that a local cluster leaves below the age bound. A report of the storm costs a third less, but the bug stays open.
