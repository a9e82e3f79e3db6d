# OUTAGE-12: a full table blocks other writes

**Found by** independent model testers of admission and of real switches. A full flow table delayed other switches' writes, and its own releases.

**Cause.** A write whose switch refused rules held its slot of the shared `InFlightWindow` for 4.5 s. `RefusalTracker` queued every refused entry ahead of new commands.

**Fix.** A write that has waited 200 ms for a switch that installs no rules leaves the shared window and counts against that switch (`Write.checkProgress`).
Retries have a queue of their own, which gets a quarter of the capacity that other commands leave. A refused entry whose record changes is evaluated at once.

**Test.** `WriteQueueTest.writesForASwitchThatInstallsNoRules*`, `TableRepairTest.retriesOfAFullSwitchDoNotDelayOtherCommands`.

**Cost.** Past one base window of blocked writes, reserves that begin or end at that switch get `OVERLOADED`. A switch that new commands saturate retries nothing meanwhile.

**Rejected.** Retrying one entry per period: rules that are refused for good would keep the others waiting for an hour.
