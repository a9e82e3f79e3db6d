# OUTAGE-66: overlapping removals block view reads (fixed; a regression of the fix of WRONG-49)

**Found by** an independent model tester of that fix.

**How it shows.** Four callers removed switches for 16 s under an unmet ownership pin. Reads of an unrelated switch waited 17 s, against 0.24 s before that fix. With the pin met they waited 1.5 s, and without a pin 0.46 s.

**Cause.** After its wait for one removal, `ReadAdmission` takes the newest inventory, which has the next.

**Fix.** Not attempted. The inventory from before the wait can be 0.7 s old, which exceeds the bound on ages, and a limit on the attempts only turns the wait into a refusal.
A read would have to wait only for removals within its scope. The fix of WRONG-49 stays, since a wrong answer is worse.

**Test.** `InventoryAgeTest.overlappingRemovalsDelayAReadUntilTheLastOne` asserts the symptom.

## Narrowed

A read remembers the inventory for whose removals it has waited. It waits again only if a switch in or next to its scope has been removed since; otherwise the newest inventory shows nothing that is pending.
The test is now `overlappingRemovalsDelayOnlyTheReadsThatWouldShowThem`.

**What stays.** For an affected scope, such as the whole network, each wait of 0.7 s under an unmet pin leaves two inventories: one above the age bound, and one that shows a pending removal. Neither may be returned.
Only pacing the removals themselves would end it.

## Fixed by pacing the removals

An origin proposes the removal of a switch only once the previous one has been complete for as long as it was pending, or for 150 ms. The base revision already puts removals in one order,
so each origin has applied the previous one. The reads that waited for it are answered in the pause. Under an unmet pin, removals now take 0.85 s each in all, not per caller.
The retry queue of admission holds a conflicted origin's turn for 2 s, which covers the wait.

A pause only for a removal that finds another one pending would not do: a caller's reply arrives exactly when its removal ends, so its next one would never pause.

**Test.** `WriteScenariosTest.removalOfASwitchStartsOnlyAPauseAfterThePreviousOneIsRevealed`.

On three real controllers with 5,400 switches, an unmet ownership pin and four callers that removed switches for 14 s, the slowest of 20 reads of the whole network took 0.96 s. 17 switches were removed.
