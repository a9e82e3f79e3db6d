# SECURITY-9: a removed controller halts members or ends all elections

**Found by** an independent model tester of access control.

**How it showed.** With the certificate of a removed controller, one announcement with index 0 halted the leader, and one with term 2^63 - 1 ended all elections,
also after a restart.

**Cause.** Any holder of a controller certificate was treated as a member by every protocol, and positions were not validated.

**Fix.** The configuration and the membership record list the removed members. `MemberFilter` computes the admitted controllers in one place. `PeerRegistry` applies it to
consensus, and `MemberTransport` to every other channel, in both directions. `WireCodec` bounds terms and indexes below 2^62, checks announced memberships, and requires that a
message's origin is its sender, except for relayed appends. The transport logs and discards an oversized message instead of halting, and an unreadable snapshot file is replaced.

**Tests.** `RemovedMemberScenarioTest`: the cases for ignored requests, `accept-disks` and invalid memberships failed before the fix. `MemberTransportTest` covers the other channels.
`LossDuringChangeScenarioTest` and the random seeds check that joining members and lagging controllers still make progress.

**Cost.** New fields in configuration entries, announcements and `membership.json`. A controller that is not yet added gets no tokens, and answers `NO_QUORUM`.

**Second fix.** That still believed a well-formed lie from any certified controller that was not recorded as removed. `init` now puts a random secret into the first snapshot, and the
membership record keeps it. Each announcement has an HMAC of its sender's id under that secret. Without it, a controller that is not admitted can neither name members nor raise a fork alarm.
`controllerThatNeverHeldTheLogCannotForgeAMembership` failed before. It costs about 50 bytes and one HMAC per announcement.

**Failed attempt.** Believing every non-member only while no majority of the known members is reachable. Restored founders are such a majority, and hear of later members only from
controllers that they do not know. Nine scenarios failed, one with two leaders in a term. For the same reason no leader creates a secret for an upgraded cluster: restored founders
would create another one, and then never learn of their fork.

**What remains.** A lagging controller must learn of additions from somebody, and nothing signs a membership. So a lie is believed from a removed controller while no majority of the known members
is reachable, from one whose addition failed after it got the log, and by a member that has no secret. `removedControllerCannotForgeAMembershipForAnIsolatedMember` is an expected failure.
The assumptions exclude such forgeries.

A fix is possible in principle: each membership would be signed by a majority of the previous one, and a lagging controller would verify the chain. That needs a new log format and a
place for the chain in snapshots, and was not attempted. Without signatures, a lie and a missed addition are the same bytes from the same certificate.

**Rejected.** Never believing a removed controller stops a legal cluster: c3 is removed, c4 goes down, c3 is added again, and then only c3 and c4 run. `MutationTest` keeps that variant.
Refusing the connection would also hide restored hosts; see [LOSS-9](LOSS-9-earlier-membership-forks.md).
