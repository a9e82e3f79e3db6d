# WRONG-28: an added rule with netquorum's cookie stays

**Found by** an independent model tester of real switches. A restored flow dump brought back the drop rule of a released reservation, for good.

**Cause.** `RuleAudit` looked only for missing rules, and `ForeignRuleAudit` only at other cookies.

**Fix.** The count of our rules, every 5 s, is compared with the known ones, also on a switch without reservations. A listed rule that is unknown causes a reconciliation.

**Test.** `TableRepairTest.addedRuleWithOurCookieIsDeleted`.

**Cost.** Two requests per 5 s on switches without rules. Such a rule in another table than 0 is deleted only at the next reconciliation.
