# WRONG-32: a release is confirmed while an earlier rule of its match forwards

**Found by** an independent model tester of request histories. Its script is lost, so the case was rebuilt from the code, in virtual time only.

**Cause.** Two released records shared a match, and the installed rule was that of the earlier one. `IngressEntry.settleInactiveClaims` confirmed the later one at once,
because the rule was not its own.

**Fix.** No inactive record is confirmed while the match has a forwarding rule, unless that rule belongs to an active reservation.
The same mistake followed a restore: the release of a record that was `DOWN` in the backup counted as confirmed. A restore now discards that confirmation.

**Test.** `OverlappingMatchesTest.releaseIsUnconfirmedWhileAnEarlierRuleOfItsMatchForwards`, `ReservationViewTest`.

**Cost.** Such a release waits for the deletion of the earlier rule.
