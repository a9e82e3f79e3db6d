# OUTAGE-862: a new owner of a full switch confirmed nothing

**Found by** an independent model tester of the data plane, on the userspace datapath of Open vSwitch 3.1.0. It was a regression from the fix of [OUTAGE-80](OUTAGE-80-static-rules-block-restoration.md), and never released.

**Symptom.** Release 0.4.0 fills table 0 of a source. After the upgrade and its finalization, the owner changes or the switch reconnects. Restored paths then deliver but stay `COMMITTED`, a release has `confirmed: false`, and its bandwidth stays booked.

**Cause.** Attaching the table queues a wait for the next purge rule. The owner then presumes that rule refused and never sends it, and only a real refusal ended the waits. Every later revalidation queued behind the first.

**Fix.** A presumed refusal has the effect of a final one: `PurgeEntry` releases its waits, and queues none until the switch accepts the rule. Swapping the two steps would not have sufficed,
since a switch that is overbooked only at times could still queue a wait and then withhold the retry.

**Test.** `FullTableRecoveryTest.newOwnerOfAFullSourceWaitsForNoWithheldPurgeRule`. The simulated switches had all reported the kernel datapath, which needs no purge rule.
The tester's script passes, also with a reconnect.

**Other places**, by reading each wait of `StaticRuleSet`:

| Waits for a withheld rule | Result |
|---|---|
| A restored hop, for the drop rule | It is evaluated after the presumption, and does not wait while the table miss drops labels. Otherwise the rule is not withheld |
| A new reservation, for the drop rule or a port rule | Intended: such a switch takes none (OUTAGE-80) |
| A path with segments or an Ethernet service, for their static rules | A new owner withholds those only on a switch that has no such path. After a real refusal, the path waits as in 0.4.0, but a freed entry no longer ends that while the switch is overbooked |
| Probes and discovery, for the required rules | Intended: the link stays unverified, which admits restorations over it |
| `move-foreign-rules`, for the handoff rule | It ends after 5 s, and deletes nothing |

**Not a bug.** If probe rules vanish from an overbooked switch without a report, refused rules of paths can take their entries before the audit. The switch then refuses the probe rules, and `status` says so.
`listingRepairsTheDeletedProbeRulesOfAnOverbookedDestination` therefore covers only a reported deletion.
