# OUTAGE-864: the audit missed a foreign rule that replaced another

**Found by** an independent model tester of the data plane, on Open vSwitch, as two symptoms.

- A writer moved `priority=55000,actions=NORMAL` from table 0 to table 100. Its [label filter](SECURITY-23-default-rule-forwards-labels.md) stayed, and dropped all packets of an `INSTALLED` reservation for 47 s. That was a regression.
- A writer deleted a rule of table 100 and added one to table 0. It got no filter for 46 s, and sent 50 of 50 labeled frames into another customer's reservation, with an empty `status`.

Beside 300 other foreign rules, neither ended.

**Cause.** Only a changed number of foreign rules caused a listing, and the periodic listing omitted them if there were more than 256.

**Fix.** Every 5 s, `TableZeroAudit` also counts the foreign rules of table 0, and lists those with the known cookies. An equal count with every known rule unchanged proves that the table is the same, also after `mod-flows`.
Above 256 rules or 16 cookies in table 0 it only counts. The periodic listing then includes the foreign rules if one of them outranks the host filters.
OpenFlow cannot select the rules *without* our cookie in one request, and a listing of table 0 would include every reservation.

**Cost.** Two counts and up to 16 short listings per 5 s, only on a switch with foreign rules. This was not timed.

**Tests.** `LabelFilterTest.filterEndsWithARuleThatAnotherReplaces`, `periodicListingEndsAFilterInACrowdedTableZero` and `ruleThatReplacesAnotherGetsAFilter`. Both scripts pass, also beside 300 rules.

**Limit.** Beside more than 256 foreign rules, a replacement that keeps both counts stays unreported in other tables, and in a table 0 that is only counted and had no rule above the host filters.
