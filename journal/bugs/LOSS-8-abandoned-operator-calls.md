# LOSS-8: an abandoned revocation deleted a later token

This account also covers the pins of LOSS-2, and membership changes, drains and `accept-disks`, where a model's review of the code found the same mistake.

**Found by** an independent model tester of secured clusters. Revocations that waited at a cut-off follower revoked 3 of 3 tokens that were created later under the same names.

**Cause.** A command was a compare-and-set, but a lost race planned it again on the newest table. The other calls had no precondition from before their delay.

**Fix.** Each call carries its `WriteFence`, unchanged, to where it is ordered.

| Call | Is refused if its fence precedes |
|---|---|
| Token creation or revocation | The last write of that name. The table lists the last 1,024 writes, and one bound for the earlier ones |
| Pin or unpinning | An operator's last write of that class or of the members. The policy's resizes do not count |
| Membership change | An operator's last write of the members or of any class, since it removes the pins |
| Drain or its cancellation | The last opposite call, or the start of the process |
| `accept-disks` | The last time that the process knew a leader, or its start. The message to a peer names that peer's last entry, and is ignored once its log has a later term |

A revocation or removal that finds nothing also writes an entry, so that a delayed creation or addition cannot follow it.
One index for all tokens was rejected, because concurrent changes of different names would refuse each other.

These fences are log indexes, which `accept-disks` can lower. A fence therefore names the last such recovery, and an earlier one is stale
(`RestartTest.fullRebootWithoutOneControllerWaitsForAcceptDisks`). An independent model tester found that by reading. A controller that has not yet applied the recovery still forwards an old fence.

**Tests.** The `abandoned*` cases of `TokenReplicationTest`, and the `delayed*` cases of `LifecycleTest`.

**Cost.** New fields in the token state and in configuration entries. Of two concurrent calls for one object, one may be refused and must be repeated.
`NOT_FOUND` for a token or a controller needs a commit.
