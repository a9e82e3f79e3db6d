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

**Wrong guess.** A lie was still believed from a removed controller while no majority was reachable, from one whose addition failed after it got the log, and in upgraded clusters.
That seemed to need a chain of signed memberships, since a lie and a missed addition were the same bytes. But a controller that was added again has seen the log after its removal, and a liar has not.

**Third fix.** Once a controller that left gets no more entries, a leader that is a member appends a member secret. So does the first leader of an upgraded cluster. The secrets travel only in the log and in snapshots.
Each controller records its newest committed one, announces its position, and believes a non-member only with an HMAC under it. The three forgeries in `RemovedMemberScenarioTest` failed before.

Consensus now draws from `SecureRandom`, since peers see its other values and could predict a secret from them.

It costs one entry per removal, about 50 bytes per secret in each configuration, a second HMAC per announcement, and one more exchange of announcements before a lagging controller believes an unknown one.
The objection above still holds in one case: a fork that appends a secret of its own, by a removal or because its images predate the upgrade, reports a fork with controllers that it does not know, but does not exit for them.

**What remains.** Two kinds of member have nothing to verify against, and each has a legal twin in which it gets the same bytes and must follow them. Signed memberships would not help the first, which knows no membership to start the chain from.

| Member | Twin |
|---|---|
| It has no log and no membership record | The sender has replaced the controllers of its configuration file |
| It has not recorded the secret of that removal | The sender is still a member, or was added again before any secret committed |

`outsiderCannotForgeAMembershipForAnEmptyHost` is an expected failure. The assumptions exclude such forgeries.

**Rejected.** Never believing a removed controller stops a legal cluster: c3 is removed, c4 goes down, c3 is added again, and then only c3 and c4 run. `MutationTest` keeps that variant.
Refusing the connection would also hide restored hosts; see [LOSS-9](LOSS-9-earlier-membership-forks.md).

## Second review, with features allowed

An independent model reviewer checked "no fix is possible" again. The two twins hold only for what a host learns *from its peers*. The operator who installs a host is a second channel, and the argument ignored it.
By the code, the effect is also larger than the README said: members believe an admitted peer, so one deceived host passes the forged floor to all, as in SECURITY-21. Replacing a host in a healthy cluster is enough, if the forger's announcement arrives first.

**Fourth fix.** `revoke-controller` writes `revoked.json` into every directory of `cluster/`, and `init --add` inherits it. `MemberFilter` neither admits nor believes those ids. It only ever shrinks the admitted set, so a wrong list acts like
a partition. Connections stay open, so restored images of a revoked host are still told of their removal. Without the file nothing changes.

| Option | Result |
|---|---|
| The revocation in replicated state | The member secret is that already, and the hosts in question lack exactly that state |
| The log secret in `config.json` | Removed controllers know it, and `init --add` would have to give it to the unused keys that it should exclude |
| An empty host believes only the `members` of its configuration | A removed founder is among them. A founder whose co-founders were all replaced could not catch up |
| Defer to a reachable member that announces a newer secret | Covers no removed founder either. A restored host that alone is reached by the survivors would vote for a fork that it now prevents |
| Copy a member's `membership.json` to the new host | Works for a replacement without any code. For an addition it gives away the secret before the entry commits, which is SECURITY-22 |
| Revoke as part of `remove-controller` | A removed controller may be added again, the command need not run beside `cluster/`, and unused keys are never removed |
| A key in `config.json` | Rewriting that file loses the operator's comments, and it differs between hosts |
| **A list beside `config.json`** | Chosen |

**Tests.** In `RemovedMemberScenarioTest`: an empty host against a removed founder and an unused key, a member that missed the removal, and an empty host whose other configured members are all revoked, which must still join. `MutationTest` removes the check.
`MembershipTest` runs the command on real processes. The expected failure became `emptyHostBelievesAnyControllerThatIsNotRevoked`, which is the control.

**What truly remains.** A host whose log, record and list all predate the revocation has the state of one for which the sender is still a member. No revocation scheme reaches it. That is now an assumption. Revoking is a step of the operator, not a default.

**Sound, but not built.** A mandatory join ticket: a host without a record starts only with a file that the cluster issued for it, with the current members. That would make the empty host safe by default, but changes every procedure that installs a host.
Memberships that the key in `authority/` signs would confine the damage to the deceived host's floor, but put that key into every removal.
