# WRONG-1: replies precede the log

**Found by** an independent model tester of the known issues.

**How it showed.** Freed bandwidth read as booked again, `confirmed` went from true to false, and a watch delivered `COMMITTED` after a reply had shown `INSTALLED`.

**Cause.** A reply followed a [direct notice](../direct-notices.md) of the source switch's owner, which the log did not yet hold. A resumed watch also replayed every buffered state, from a controller that could lag.

**Fix.** Replies follow the logged confirmation. A resumed watch of reservations or owners starts with a linearizable read, and through the index of that read sends only the last change of each id.
An event that is already on its way can still arrive after a newer reply on another connection; no server can prevent that.

**Test.** `UnconfirmedReleaseTest` and `ChangeFeedTest.watchThatResumesAtALaggingControllerGetsOnlyTheNewestStates`.

**Cost.** A second commit per reply, about 30 ms across regions. A resumption takes one read round trip and one pass over the buffered changes. If its backlog needs several messages, only the last has a `resume_index`.
