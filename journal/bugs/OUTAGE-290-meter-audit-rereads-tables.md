# OUTAGE-290: the meter audit reread the tables of busy switches (fixed)

**How it showed.** In two runs with 1,300,000 reservations, the view was stale two or three times within 8 s of the first resizes, and never during the five minutes of the preload. I first suspected snapshots and collection pauses,
which stayed under 120 ms. A flight recording showed `RuleTable.detach` and `attach` under the meter audit, for switches with up to 85,000 ingress rules.

**Cause.** The audit assumes that the barrier replies of earlier commands precede its listing. A rate change joins an open batch when its inspection returns, and gets its barrier at the next flush. A tick in between sent a listing,
which showed the new rate while the old one was still the known one. A busy thread widens that window, and each needless reconciliation makes the thread busy.

**Fix.** The audit sends nothing while a batch is open.

**Test.** `InstallationTest.auditDoesNotMistakeAnUnconfirmedRateChangeForADifference`, which fails without the fix.
