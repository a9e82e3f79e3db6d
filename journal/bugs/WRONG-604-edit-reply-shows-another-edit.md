# WRONG-604: the reply to an edit shows another client's edit

**Found by** an independent model tester that checked recorded requests. An edit that waited for `INSTALLED` got a later edit's revision and values, on a path that it had just excluded.

**Cause.** A waiting reply follows restorations, and took every move at an equal bandwidth for one.

**Fix.** `RecordChange` carries the cause of its decision, and a reply stops following at the first change by a request. Comparing the values instead would have missed a reroute, which changes none.

**Other places.** Reserves, resizes and reroutes wait in the same `InstallTracker`. A retry still shows the reservation as it is now, since earlier versions are not stored; the manual says so.

**Test.** `EditReplyTest`. **Cost.** One stored field per decision.
