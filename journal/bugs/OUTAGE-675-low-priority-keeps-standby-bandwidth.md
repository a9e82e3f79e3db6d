# OUTAGE-675: priority 7 kept the standby bandwidth of priority 1

**Found by** a model tester who used the product as a carrier would.

**Symptom.** After a drain or a repair, bulk traffic had taken the bandwidth of a standby path, and kept it. `edit --protection standby` succeeded and added nothing.

**Cause.** A later standby path was designed to use only free bandwidth. An edit needed a standby path only if it changed the protection.

**Fix.** A missing standby path preempts, from cluster version 5. It takes only stable links, and waits if its best route crosses a [drain](OUTAGE-890-drain-keeps-a-high-priority-unprotected.md) or a link with a late report, so neither maintenance nor a failover costs a victim. An edit that sets `STANDBY` gets a standby path or is refused. See [one planner](../preemption.md#one-planner-041).

**Tests.** In `PreemptionPlanningTest`: `standbyPathPreemptsAfterADrainButNotDuringIt`, `editThatAsksForProtectionFailsWithoutAStandbyPath`.

**Cost.** Working traffic of a lower priority can go down for an idle path. A failed search for a standby path is followed by a second one if a lower priority exists. Two tests of `StandbyTest` asserted the old policy and now assert the new one, and the simulator's final check counts preemptible bandwidth for standby paths too.

| Other place | Result |
|---|---|
| `simulate` and removals | They list these victims too |
| `reroute` of an unprotected reservation | Unchanged: it preempts nothing, and the standby path follows by itself |
