# OUTAGE-40: a slow switch blocks the reserves of unrelated switches (rest of OUTAGE-12)

**Found by** an independent model tester of the earlier fix.

**Promise.** A25 ("clients take turns"), and the aim of OUTAGE-12. docs/data-plane.md supports switches with 5 commands/s.

**Cause.** A write leaves the shared `InFlightWindow` only if its switch is unreachable or has a condition (`Write.installsNoRules`). A slow switch answers every barrier, so its writes hold their slots for 4.5 s.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`. The slow pair got 30 to 65 committed reserves per second. Unrelated reserves took up to 2.4 s (control: 0.6 s), and 2 of about 20 got `OVERLOADED`. `status` listed no problem.

**Fix.** The owner, which alone knows the queue and its rate, raises `COMMAND_BACKLOG` (`BacklogDetector`). Writes that wait for such a switch count against it instead of the shared window.
The latency of a write alone cannot tell one slow switch from an overloaded cluster.

**Test.** `CommandBacklogTest` and `WriteQueueTest.writesForASwitchWithABacklog*`. In the reproduction, all 47 unrelated reserves were `INSTALLED` within 0.5 s.
`SwitchConditionTest` required that a slow switch has no condition; it now permits this one.

**Cost.** Past an eighth of the base window, reserves through that switch get `OVERLOADED` at once instead of after a wait. Detection takes 1 s, during which a burst of six base windows still delays others.

**Resizes**, found by an independent model tester of this fix in 2 of 2 runs. All resizes of one reservation share one queued entry, but each held a slot of the window,
and with fewer than 64 reservations the condition is never raised. The overdue resizes in place of one switch now share one slot. Their queue is bounded by its reservations,
and an overload of the cluster still shows as a late write per switch. `WriteQueueTest.overdueResizes*` fails without that; in the reproduction, all 47 unrelated reserves took at most 0.5 s in both runs.
The cost is that an overload by resizes of few switches is shed later: they reply `COMMITTED` instead.
Another tester showed the same for releases, which now share a slot too (`overdueReleases*`).

**One client took the whole limit**, found by a model, by reading. Resizes and releases, which the limit never refuses, also counted. Now only reserves count, with the shares of `ClientQuota`
(`BlockedReserves`, `WriteQueueTest.oneClient*`). Several clients together get a quarter more than one. A burst that exceeds the limit before the detection still holds it for 4.5 s.

**No detour.** A reserve is refused at the limit of a transit switch although a longer path is free. That is intended: paths are promised the minimum delay, and would keep the detour
after the backlog. `WriteQueueTest.backlogDoesNotGive*` asserts it.
