# OUTAGE-40: a slow switch blocks the reserves of unrelated switches (rest of OUTAGE-12)

**Found by** an independent model tester of the earlier fix.

**Promise.** A25 ("clients take turns"), and the aim of OUTAGE-12. docs/data-plane.md supports switches with 5 commands/s.

**Cause** (read from the code, not confirmed by a patch). A write leaves the shared `InFlightWindow` only if its switch is unreachable or has a condition (`Write.installsNoRules`). A slow switch answers every barrier, so its writes hold their slots for 4.5 s.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`. The slow pair got 30 to 65 committed reserves per second. Unrelated reserves took up to 2.4 s (control: 0.6 s), and 2 of about 20 got `OVERLOADED`. `status` listed no problem.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-40` is an expected failure.
