# SECURITY-8: on a full table, a wider match takes a narrow reservation's packets

**Found by** an independent model tester of the known issues. 50 of 50 packets of a `COMMITTED` reservation left at another customer's port.

**Cause.** The drop rule of the narrow match needs a table entry too.

**Fix.** Once the switch has refused that drop rule, `RefusedMatchGuard` has the overlapping wider rules overwritten with drop rules, down to the first one that contains the whole match.

**Test.** `OverlappingMatchesTest.enclosingMatchDropsWhileAFullTableRefusesANarrowMatch`.

**Cost.** Those wider reservations deliver nothing until an entry is free or the narrow one is released. They are `COMMITTED` meanwhile (WRONG-12), with the fault `RULES_REFUSED`.
One table entry cannot both forward the wide match and spare the narrow one, and the narrow reservation is committed, so loss was preferred to misdelivery.

This is an exception to "after `INSTALLED`, packets arrive". The controller simulation reaches it only at the end of a fault (TEST-5).

**Regression.** The first version retried a refused overwrite after the table had recovered, which the simulation's `InstalledDelivery` reported. Only a new refusal
of the narrow match repeats it now (`wideRuleIsNotStoppedAfterItsSwitchHasRecovered`).

**Rejected.** A spare entry covers only the first refusal. Refusing such reserves at admission covers only those after the first. A second table depends on the switch.
A wide rule of release 0.1.0 that a full table keeps from being converted is not overwritten.
