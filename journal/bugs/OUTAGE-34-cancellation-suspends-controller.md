# OUTAGE-34: a cancelled Java call suspended its healthy controller

**Found by** an independent model tester of the fix of LOSS-3. 579 of 1,000 reads left the preferred controller.

**Cause.** That fix cancels the attempt in flight, and every attempt without an answer suspended its endpoint.

**Fix.** An abandoned attempt requests a probe instead. Without the probe, a caller that always gives up within 750 ms would never detect a paused controller.

**Test.** `ClientProgressTest.cancelledCallKeepsItsControllerInUse`.

**Cost.** At most one status request per 750 ms while calls are cancelled.
