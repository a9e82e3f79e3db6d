# OUTAGE-38: a Java watch over a slow link never got its first message

**Found by** an independent model tester of the fix of OUTAGE-25. At 1 Mbit/s, a watch got nothing in 40 s, while `list` took 3.8 s.

**Cause.** That fix counted received bytes as activity only for unary calls. A probe behind a large watch message timed out, and moved the watch to the next controller, without end.

**Fix.** A watch counts its bytes too.

**Test.** `ClientProgressTest.watchStaysWhileItsMessageKeepsArriving`.

**Cost.** None.
