# WRONG-900: a drain that had started was reported as refused

**Found by** independent model testers of the operator's tools and of the clients, as leads. One saw it once for a controller; the other read it for a link.

**How it showed.** `netquorum drain c2` exited with `INVALID_ARGUMENT` when another controller failed during its wait, although c2 stayed drained. `topology drain` could likewise print `NO_QUORUM` for a stored drain. Both reasons promise that nothing changed.

**Cause.** The commands start the drain and then poll, and passed on the error of a poll as their own.

**Fix.** After the first reply, a failure is `OUTCOME_UNKNOWN`. Its message has the poll's reason, and names the command that ends the drain.

**Test.** `ClientCommandTest.refusedPollOfAStartedDrainIsNoDefiniteRefusal`. **Cost.** None.
