# OUTAGE-48: a short timeout of a Java call suspended its healthy controller

**Found by** an independent model tester, as a lead. After a call with `withTimeout(20 ms)`, the next call left the preferred controller.

**Cause.** The fix of OUTAGE-34 exempted abandoned calls, but not those whose own timeout had expired.

**Fix.** Such an attempt requests a probe too, and only that decides.

**Test.** `ClientProgressTest.expiredTimeoutKeepsItsControllerInUse` fails without the fix.

**Cost.** Calls with short timeouts go to a paused controller for up to 2 s, until its probe fails.
