# MINOR-17: a proposed teardown is not withdrawn

**Found by** the model developer who fixed OUTAGE-35, by reading. Only a scripted cluster has shown it.

**Cause.** The teardown is proposed while the reservation delivers nothing. If the last hop is confirmed before its commit, the ingress forwards for that time, and then drops until the next restoration.
The reservation is never `INSTALLED` on that path, since a confirmation that commits first cancels the teardown.

**Open.** A withdrawal would race with the same commit. Holding the ingress rule until the decision would only lose more packets.
A fix has to retire the broken path while the new one stays booked, which needs a new step between the ingress and the log.

**Test.** `RestorationProgressTest.delayedTeardownStillAppliesAfterTheIngressWasUnblocked` asserts the symptom.
