# WRONG-64, OUTAGE-67: drains are decisions of the log

**Found by** independent model testers, with a round trip of 80 ms. Two concurrent drains of four members, or a drain beside a removal, both said "can be stopped", and the
majority was lost. With three members, two concurrent drains were both refused, both members stayed drained, `status` hid that, and the switches of the third member never failed over.

**Cause.** A drain was a flag in one process, which the others learned by gossip. [WRONG-31](WRONG-31-drain-counts-drained-member.md) had noted that two drains within one network delay are
not ordered. The flag was set by the first call of a drain, and a later refusal did not clear it.

| Option | Why not |
|---|---|
| Gossip with a tie-breaker and a wait | A timer, not an invariant; a delayed message breaks it |
| A command of the ownership class | Ordered among drains, but a membership change is decided by the leader from its newest configuration, committed or not, so the two would still race |
| The caller decides, and the leader compares the set of drained members | Works, but a refusal from an outdated set would need another read, and a conflict another probe |
| **A field of the configuration, decided by the leader** | Chosen. The caller sends only what it has probed: the working members and whom they reach |

**When a drain ends.**

- *Restart.* The record names the boot. The leader ends the drain when another boot acknowledges the drain's entry. Comparing incarnations alone is wrong: a delayed acknowledgement of an
  earlier boot would end the drain of a member that was told that it can be stopped.
- *Cancellation.* An entry too, so it now needs a majority. A drain and a cancellation of one member fence each other; two drains do not.
- *Removal* of the member.
- *Not* when the caller has gone, a later call is refused, or the leader changes. Nobody knows whether some caller has read "can be stopped", so an expiry or an undo would break the invariant.
  A forgotten drain is instead visible in `status`, and harmless: the member takes the switches that no other one reaches.

**Pins.** [WRONG-41](WRONG-41-drain-ignores-pins.md) moved the roles and then failed, which is a refusal that changes something. The drain is now refused at once, and the audit lowers its pins first.

**Deleted.** The gossiped flag, the local fence of drains, and the caller's own majority checks.

**Tests.** `LifecycleTest`; the simulator drains random subsets at once, also during membership changes, under the checker `StoppableMinority`, which finds a leader that counts drained members.

**Cost.** Each call takes a round trip to the leader, a probe and a commit, where a poll used to be local. The first round trip only checks, because the probe's empty entries
would block new owner watches under an unmet pin ([WRONG-60](WRONG-60-drain-precedes-stall-detection.md)).

**A drain of the leader interrupted itself.** Since each poll is a logged write, a poll that overlaps the handover ends with `OUTCOME_UNKNOWN: the leader changed`, and `drain` exited with 1.
The window is a few milliseconds on idle cores; `ReferenceBenchmarkTest` hit it on saturated ones. The command now repeats the call within its 30 s without progress.
A retry in the client library was rejected, since it may go to another controller, and the call drains the one that answers.
