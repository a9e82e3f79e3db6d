# MINOR-10: contradictions in manual

**Found by** an independent model tester of the documented promises.

**How it shows.** Some statements in the manual contradict each other, and some anomalies were seen only once.

**Cause,** as reported; no patch has confirmed it. The pages of 0.2.0 disagreed on which errors take effect, abandoned and overtaken writes, `status` without a quorum, restored epochs, the meaning of `NO_CAPACITY`, the error under overload, and when a replaced disk votes. Among the anomalies: a `session_token` of 5,000 characters in a query gets an undocumented 414.

**Fix.** Not reached.

**Test.** None.
