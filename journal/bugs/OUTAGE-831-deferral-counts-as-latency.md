# OUTAGE-831: a deferred write delays the restoration of a dead controller's share

**Found by** an independent model reviewer, in the simulator. It was in no release.

**How it showed.** Each controller had one write that the leader deferred for 1 s. Then a follower lost power and a link failed. Restoration took about 2,000 ms instead of 800.

**Cause.** `ProposalTracker` counted the leader's deliberate waits as decision latency. The estimate decays by 1/8 s per second, and twice its value is the time after which another controller's share is adopted.

**Fix.** The leader tells the origin when it defers a proposal: for a release, lost traffic, a preemption, a removal, or another caller's retry.
The origin samples the time until that notice, which includes the network and the leader's queue, and not the time until the decision. All other proposals are sampled as before, so the timeouts still follow slow commits.
The notice is a new field of `AdmissionMessage`, which release 0.4.0 ignores.

**Rejected.** Skipping the samples of overtaken proposals needs no message, but nothing overtakes the only write of a quiet controller.

**Tests.** `LostTrafficTest.deferredWritesDoNotDelayTheRestorationOfADeadControllersShare`, which failed before the fix, and `ProposalTrackerTest.deferredProposalIsSampledOnlyUntilItsNotice`.

**Cost.** At most 20 more messages per second to each origin with deferred proposals. Batching adds up to 50 ms to their samples. It was not measured at full size.

**Other places.** A leader of release 0.4.0 sends no notices, so its waits still count during an upgrade.
`Restorer` also counts the age of its own oldest undecided change, which may wait for victims. That ends with the decision, and was not changed.
