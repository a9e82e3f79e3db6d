# OUTAGE-27: a session with short timeouts never recovered

**Found by** an independent model tester of the clients. After a takeover, every read of the session timed out.

**Cause.** Each read began the wait for the age bound again, so a read with a shorter timeout never saw its end.

**Fix.** `SessionGate` counts the wait from its first beginning.

**Test.** `LoadViewTest`.

**Cost.** None.
