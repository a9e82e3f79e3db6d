# SECURITY-14: a deferred write outlives the revocation of its token

**Found by** an independent model tester of the operator's tools.

**How it showed.** A reserve that waited for a release's confirmation was created after its token's revocation had returned, in 15 of 16 attempts.

**Cause.** The leader checked the token only when it took a proposal from its queue. A request can then wait for a confirmation, a switch removal, its turn or a search.

**Fix.** `RequestRules.decideRequest`, to which each of those waits returns, checks the token. Inventory changes now name their token too, and each chunk is decided when it leaves the queue.

**Test.** `UnconfirmedReleaseTest.waitingRequestHasNoEffectOnceItsTokenIsRevoked` and `AbandonedInventoryWriteTest.proposalNamesTheTokenThatTheLeaderMustCheck`.

At first the test passed without the fix, since its leader did not search, and the request returned through the queue.

**Cost.** One more token lookup per write. The caller gets `OVERLOADED`, and `UNAUTHENTICATED` when it retries.
