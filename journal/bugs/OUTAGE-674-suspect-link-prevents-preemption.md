# OUTAGE-674: priority 0 stayed on a link that dropped everything

**Found by** an independent model tester of admission and restoration.

**Symptom.** The link was `SUSPECT`, and the only detour was full with priority 7. The reservation stayed `INSTALLED` and delivered nothing.

**Cause.** A preemption was proposed only as part of marking a record down, and a path that may work is never marked down.

**Fix.** Such a move now asks for a preemption by itself, and keeps its path if that fails. It needs cluster version 5, since a leader of 0.4.0 would mark it down. See [one planner](../preemption.md#one-planner-041).

**Tests.** In `PreemptionPlanningTest`: `pathOnASuspectLinkPreemptsOnceTheUpgradeIsFinalized`, `pathOnASuspectLinkStaysIfThePreemptionFails`, `uninstalledPathAcrossAFaultySwitchPreempts`.

**Cost.** None without a lower priority.

| Other place | Result |
|---|---|
| A `COMMITTED` path across a faulty switch | Had the bug; fixed. It waits 1.5 s first, so that a change of owner costs no victim |
| A path on a flapping link whose outages last under 1.5 s | Had the bug; see [OUTAGE-891](OUTAGE-891-no-preemption-off-a-flapping-link.md) |
