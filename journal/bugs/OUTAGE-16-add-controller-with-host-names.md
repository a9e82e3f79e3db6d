# OUTAGE-16: with host names in its certificates, a cluster could not add a controller

**Found by** an independent model tester. `add-controller` said "start c4 before adding it" while c4 ran.

**Cause.** The command needed a status from the new controller, which accepts no token until the members admit it, which they do only after the command.

**Fix.** The command probes without a token, and takes `UNAUTHENTICATED` as proof that the controller runs.

**Test.** `TokenTest.revokedTokensDoNotReturnWithOldOrEmptyDisks` adds a controller. Since non-members get no tokens, that takes the same path with any certificate. **Cost.** None.
