# SECURITY-12: narrow reserves starve an enclosing match

**Found by** an independent model tester of real switches. With 50 narrow reserves per second, an enclosing match got no rule, and a still wider one took its packets.

**Cause.** `IngressOrder` held a rule back while any narrower match lacked one, and some new one always did.

**Fix.** A rule waits only for the matches that lacked a rule when its wait began. For a later one it is like a rule that was installed before.

**Test.** `OverlappingMatchesTest.continuousNarrowReservesDoNotStarveAnEnclosingMatch`.

**Cost.** None measured.
