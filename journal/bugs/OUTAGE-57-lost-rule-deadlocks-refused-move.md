# OUTAGE-57: a refused move whose earlier path has lost a rule delivers nothing

**Found by** independent model testers on Open vSwitch, in three cases. In each, the reservation's own unused egress rule held the entry that its new path needed.

| Lost rule | Cause |
|---|---|
| The ingress rule | A confirmed path with working links ruled out a deadlock, although no rule led to it |
| A transit rule, before the move | The path to which the ingress forwarded counted as working if its links were up |
| A transit rule, during the move (caused by the second fix of OUTAGE-45) | After the return to that path, the ingress did not report that its hops stayed unconfirmed |

**Fix.** The ingress decides whether a path works. It also reports a renewed path whose hops are overdue, and whether the hops of its installed path are confirmed.
If it forwards to no working path and an earlier path occupies a full table, the reservation is torn down. Without an ingress rule it returns to a confirmed path that has the bandwidth.

**Test.** The four tests of lost rules during a move in `PathRenewalTest`, and `FullTableTest.blockedIngressReports*`. All three reproductions deliver.

**Cost.** A new owner does not know earlier confirmations of hops, so it can tear down a blocked reservation whose unconfirmed path through a full table delivers.

**Limit.** If the earlier path is too narrow and occupies no full table, a lost ingress rule returns only once the new path is accepted. The reservation is `COMMITTED` meanwhile.

## A loss after the refusal

**Found by** an independent model tester of that fix. A full destination refused a resize's new path, the old path then lost a transit rule, and the reservation delivered nothing.

**Cause.** The ingress learned of a loss only through a renewal, and a loss renews only the current path. It kept reporting the old path's hops as confirmed.

**Fix.** At each refusal of a rule that was confirmed, the hop's owner tells the ingress owner. `LostHopTracker` records that for the installed path of a blocked ingress, and queries the hop until it is back.
A teardown by the hop's owner was rejected, since only the ingress knows whether it has moved already.

**Test.** `FullTableTest.blockedIngressReportsTheLossAndRepair*` fails without the fix, for a refused rule and a refused meter. The reproduction on Open vSwitch ends `INSTALLED` and delivers.

**Cost.** A field in `HopBatch`, and one item per retry of a lost rule. A lost report delays the teardown by up to 3 s.

## A regression of that fix

**Found by** an independent model tester. A transit switch refused the new path, and another refused the old path's lost rule for 1 s. The teardown freed nothing, and the resized reservation no longer fitted its old path, so it stayed `DOWN`.

**Cause.** `PathHealth.mayBlockOwnPath` only counted the paths that cross any refusing switch, and a switch that reports a loss always refuses.

**Fix.** A teardown needs refused meters, or a refusing switch of the new path at which an earlier path has a rule that is not lost.

**Test.** Both cases of `PathRenewalTest.refusedResizeIsNotTornDown*` fail without it. This reproduction and the previous one deliver.

**Cost.** A loss that would have healed still causes the teardown if the paths share a full table.

## A second regression

**Found by** another independent model tester. Two refused moves lost their ingress rules, and each old path held the entry that the other reservation needed. Neither was torn down any more.

**Fix.** The shared table is required only for a path with a reported lost hop, which can recover. All other cases have the earlier condition again.

**Test.** `PathRenewalTest.refusedResizeIsNotTornDownForAnotherFullTableUnlessItsIngressRuleIsLost`.

**Limit.** By reading, two such moves that each lost a transit rule wait until one of those rules is accepted again.
