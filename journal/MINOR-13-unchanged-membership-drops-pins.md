# MINOR-13: a repeated add-controller removed the pinned quorums

**Found by** an independent model tester of the operator's tools.

**Cause.** The leader ran all steps of a membership change, although the members were the same.

**Fix.** Such a request now writes only its [fence](LOSS-8-abandoned-operator-calls.md). An addition that begins and then fails still removes the pins.

**Test.** `LifecycleTest.repeatedAdditionKeepsThePins`. **Cost.** None.
