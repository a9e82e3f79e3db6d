# WRONG-44: after a restart, a never-installed rule takes the entry of an INSTALLED reservation (rest of WRONG-12)

**Found by** an independent model tester of the earlier fix.

**Promise.** A5, S15, and docs/data-plane.md: "The missing rules of confirmed paths are written and retried first". The table is large enough for all confirmed rules, so the known issue does not cover this.

**Cause.** A restart also deletes the meters. The first command of an urgent `IngressEntry` is then `AddMeter`, and `CommandWriter.onBarrierReply` queues its `AddRule` behind the hop rules that were never installed. Nothing evicts them.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`. r0 stayed `INSTALLED`, with `RULES_REFUSED`, and delivered 0 of 20 packets. The refused reservation became `INSTALLED`. The script disables BFD, so that the link stays up; with BFD it was not tried.

**Fix.** `CommandWriter` sends no other rule, and no retry, while an urgent entry without a rule is queued or in flight. The same mistake had three more forms.
An ingress was urgent if any revision had been confirmed, even `DOWN`. The narrower rule that an urgent one awaits was not urgent. An urgent rule waited behind more than 256 refused ones that it did not overlap.

**Test.** The three restart cases of `FullTableTest` fail without the fix. The reproduction delivers 20 of 20 packets for each reservation.

**Cost.** After a restart of a switch, its new reservations and resizes wait until all confirmed rules have been sent and answered.
