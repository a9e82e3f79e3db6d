# WRONG-821: a reroute kept a path that a completed load had made second best

**Found by** `EditReplyTest`, when an unrelated change of timing sent its reroute to a follower. By reading, 0.4.0 has it too.

**Symptom.** A load lowered a link's delay and was answered. A reroute right afterwards succeeded, but kept the old path.

**Cause.** The origin searched its own replica, which had not applied the load. It found the current path, and the leader takes that as "the best path is in use" without a search of its own.

**Fix.** A reroute first waits for a linearizable read of the state, as an edit with exclusions does.

**Test.** `EditReplyTest.rerouteAtALaggingControllerUsesTheLoadThatPrecededIt`.

**Cost.** One read quorum per reroute, which was not timed.

**Other places.** A reserve or resize at a lagging origin can still get a path that meets its bounds but is no longer the shortest. Only a reroute promises the best one.
