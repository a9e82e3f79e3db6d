# OUTAGE-743: a Java topology watch is silent for 30 s after its delay rises

**Found by** an independent model tester of the clients.

**How it showed.** With 700 ms more from its controller, and two near ones healthy, a watch reported a link failure after 30 s.

**Cause.** The client withheld messages above the age bound, but never replaced their stream. Their bytes counted as signs of health.

**Fix.** A stream whose messages arrive too old for 1 s is repeated, on another controller if there is one. Incomplete messages do not count, since a large scope delays itself.
The second doubles up to 16 s while no message is fresh, because each repetition transfers the scope.

**Tests.** `TopologyChangeBufferTest.streamIsReplacedOnceItsMessagesStayTooOld` and `ClientFailoverTest.topologyWatchWhoseMessagesArriveTooOldIsRepeated`.
