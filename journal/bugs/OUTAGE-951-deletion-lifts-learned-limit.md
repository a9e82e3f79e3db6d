# OUTAGE-951: a deletion beside a capacity probe lifted a learned limit

**Found by** `FullTableRecoveryTest`, whose set-up failed once other changes had shifted its timing.

**How it showed.** A reservation went `DOWN` at a full destination. Its owner then forgot the table's limit, and the withheld MPLS drop rule took the entry that the restoration needed.

**Cause.** The additions of a batch are counted before its deletions, so that a refusal sees the most entries that the table can have held. An accepted probe was judged by the same count, although the deletion had made room for it.

**Fix.** An accepted addition proves only the fewest entries that the table can have held: those without the deletions in flight.

**Test.** `foreignRuleInTheEntryOfADownReservationLeavesNoneToTheDropRule` fails without the fix, but only with today's timing. **Cost.** A raised limit can be noticed one probe later.
