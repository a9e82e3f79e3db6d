# OUTAGE-907: a victim whose detour was refused kept priority 0 down for good

**Found by** an independent model tester of the limits. It was a regression, and never released.

**How it showed.** The detours of a victim crossed full tables that the inventory did not declare. It stayed `COMMITTED` on the last one, and kept sending on the winner's link. Priority 0 stayed `DOWN`; 0.4.0 recovered after 19 s.

**Cause.** A selection counted every earlier path as bandwidth that a confirmation would free, so each new hold selected nobody and waited. The victim could not return either, since holds followed each other without a gap.

**Fix.** An earlier path whose successor crosses an overbooked switch counts as reserved, at its priority. It is then a victim like any other, and is marked `DOWN` without a further detour. A higher or equal priority in that state makes the winner search elsewhere.
A hold decides again about its victims as soon as a limit is learned; without that, the winner waited 6 s per full switch.
That also covers a move that got stuck without any preemption.

**The fix was incomplete.** It counted such a record with its new bandwidth. An independent model tester of the fix resized one: after a decrease the winner stayed `DOWN`, and after an increase it took 8 victims instead of 1. The record now counts with what it books on the link.

**Test.** `StuckVictimTest`.

**Cost.** A victim whose first detour is refused is interrupted, even if a second one exists. A preemption decodes each record that has a move in progress on its link once more.
