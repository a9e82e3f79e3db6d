# WRONG-56: an owner change seemed to interrupt the hold-down of a duplicate dpid (no bug of the product)

**Found by** the model developer who fixed OUTAGE-59, in a test in virtual time. It was not tried on real processes.

**How it showed.** The new owner inherits the duplicate from the published conditions. The old one had cleared them at its release, so the new one programmed its switch for a second.

**Cause.** The test's `FakeController` published a cleared condition at once. The real `FeedPublisher` does so in a later task, and only for switches that it still owns, so the condition outlasts the release.

**Fix.** The fake now behaves alike. The product is unchanged.

**Tests.** `SwitchStatesTest.conditionsOutlastTheReleaseOfTheSwitch` checks the real publisher, and `DuplicateDpidTest.newOwnerWithoutAConnectionToTheCloneInheritsTheHoldDown` the new owner.

**Cost.** None.
