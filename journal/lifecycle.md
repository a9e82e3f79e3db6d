# Restore and membership changes

Both were first run by following the operator's procedures on real processes, under a write load.

## Which numbers a restored cluster may reuse

A backup at log index i omits what the old cluster did afterwards, but switches and watchers remember it. The first
version raised only the epochs, and continued the log at i + 1. Reading the watch code against it showed a silent gap:
a watcher that resumes at an old index above i gets only later changes, and keeps reservations that no longer exist.
Revisions and rule cookies are log indexes too, so they also got a second meaning.

| Option | Cost |
|---|---|
| Put the cluster id into the resume token | An API change, and it fixes only watches |
| Continue at i + 2^36 | None. 2^36 entries are 39 days at 20,000 entries/s, and the 48-bit cookie allows 4,096 chained restores |

We chose the margin. An old index is then behind the snapshot, which already means "send the full state". An index
ahead of the log is awaited for 1 s, since the controller may only lag, and then also gets the full state. Resetting at
once would send all reservations on many ordinary failovers. Two restores of the same backup still share indexes.

## Add and remove as a read-modify-write

`add-controller` and `remove-controller` derive the new member list from the local one, and the leader accepted any
list. On a lagging controller, that undoes the previous change; on a restarted one, whose list includes its config
file, it brings removed members back. Sending "add" or "remove" to the leader would avoid it, but the log's interface
also replaces many members at once. The request therefore carries the ids it was derived from, the leader refuses a
mismatch as retryable, and the client repeats it.

## Smaller findings

- `drain` failed for any controller that the client's URL list did not name, such as every added one.
- `drain` reported "can be stopped" when stopping would have lost the majority. It now refuses.
- Adding a controller that was not running ended in `OUTCOME_UNKNOWN` after 15 s. The command now asks it first.
- A removed controller reported "an election is in progress" for ever.

## As built at commit 9f978fd3

### Membership

A change adds the new controllers without a vote, sends them the log once that is committed, waits up to 30 s until they are confirmed and have stored that entry,
returns both classes to majority quorums, and then switches through joint consensus. During that wait the policy still resizes the quorums, but a pin is refused. A new controller starts with an empty data
directory. A removed leader appoints its successor. A joining controller can win an election, since it may hold the newest log; it then
abandons the change and appoints a member.

[Drains](../docs/upgrade.md) are part of the configuration in the log, so they are ordered with these changes.
The log and the membership record keep the removed members. The members go on dialing them and announcing the membership, so that restored images
of their hosts do not form a second cluster.

`MemberFilter` decides who is **admitted**: the voters and committed joining members of the local log, the members of a floor that it lacks, the current leader, and those that a peer with a newer log
names. Any other controller gets only heartbeats and the membership, and its messages are discarded, by `PeerRegistry` for consensus and by `MemberTransport`
for all other protocols. The exception is its announcement of newer members, which a lagging or restored controller needs. It must prove knowledge of the **log secret**, which `init` puts into the first
snapshot, so that only a controller that has held the log is believed. A cluster that 0.2.0 or 0.1.0 created has none. The announcement of a removed controller counts too, since it may have been added again,
except at a controller whose log lacks the floor and that reaches a majority.

After a removal or a failed addition, and once in a cluster without a log secret, the leader appends a **member secret**. The announcement must also prove knowledge of the receiver's newest one, which a controller
that has left learns only by being added again. The log keeps the last 256. A controller with an older one, or with one from a fork, believes only the members that it knows; it still reports a fork.

An empty host has no secret, and believes any controller. A [revoked](../docs/operations.md#revoke-a-controller) one is never admitted or believed, whatever the log and the record say.

### Backup and restore

```sh
netquorum backup netquorum.backup
netquorum init controllers.json --directory new-cluster --restore netquorum.backup
```

A backup is a linearizable copy of the inventory and the reservations, with their paths and labels, and of the
[first meter id](meter-ids.md#meters). It holds no
certificates, [tokens](../docs/operations.md#backup-and-restore), owners or pinned quorums. The file is verified before it replaces an older one, and is durable
when the command returns. If the path is a symbolic link, its target is replaced.

A restore creates a new cluster, of any size, with a new id and new credentials. Stop the old controllers, continue the
[deployment](../docs/deployment.md#4-start-the-controllers) from step 4, and give switches and clients their new credentials.
The new epochs and revisions are above all those of the old cluster, so running switches accept the new owners, and
watchers that resume get the full state. Rules of reservations made after the backup are deleted.
The new values start at the Unix time of `init` in microseconds, so run it on a host with a correct clock, after any earlier restore, and later than the leader's clock was at any `accept-disks` ([OUTAGE-58](../docs/known-issues.md)).
A reservation is `COMMITTED` until its switches have confirmed it again, and is rerouted if one of them is unreachable.

New reservations do not get the traffic of lost ones. Before an owner deletes the rules of lost reservations, it logs their binding labels, which are never issued again.
A reserve waits until that has happened at its source. Every link and switch also skips 65,536 to 196,607 labels.
Only that skip protects a label of which neither the backup nor the switch has a trace: the rule was never installed, the switch lost it, or an earlier restore of the same backup deleted it.
Such a label can return by chance, and does after a cycle of 524,288. So take a new backup after each restore, and
have applications compare their reservations with `list` and [stop sending on the labels of lost ones](../docs/guarantees.md#what-the-operator-must-ensure).
