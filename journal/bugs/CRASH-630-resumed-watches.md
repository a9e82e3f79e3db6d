# CRASH-630: resuming watches stop all controllers

**Found by** an independent model tester of the clients.

**How it showed.** 600 watches resumed after 50,000 missed reserves. No write succeeded at any controller for over a minute, with 25 and 40 elections.

**Cause.** A resumed watch sends only the last change of each id. To find those, each watch decoded and hashed its whole backlog in one task of the state thread. After 2 s it ended with `NO_QUORUM`, its task still ran, and the client resumed at the next controller.

**Fix.** `KeyChains` links each change to the next one in its hash bucket. The links are built in steps when a watch first needs them, and all watches share them. A watch walks its backlog forward, a bounded number of changes per step, and omits a change whose chain has a later one with its key and within its scope.
All steps of watches run in a [`FairExecutor`](../read-costs.md), which skips those of ended calls. A step is progress, so a long backlog no longer counts as a lost quorum. The same script now has a longest gap of 1.2 s between edits, on four cores, and no error or election.

Linking at the time of each change would be simpler, but adds a hash and a cache miss to every applied write. Slicing the old scan would have kept a set of all ids per watcher.

**Tests.** `ChangeBufferTest.backlogHasTheLastIncludedChangeOfEachKeyAndIsReadInBoundedSteps`, `FairExecutorTest` and `BusyTokenTest`.

**Cost.** 12 bytes per entry of the buffer, from the first resumption on. The watches of a class get at most half of the state thread. Their highest throughput was not measured again.

**Other places.**
- A failover during a mass restoration resumes watches in the same way, and has the same fix.
- Full states were encoded in turn by watcher, so a token with many watches slowed the others' transfers. They now take turns by token.
