# Tokens as replicated state

**Problem.** Each controller read its own `tokens.json` at its start. The manual's procedure for replacing a disk installs
the directory from `init` again, with the original file, so that controller accepted a token that had been revoked.

The options below were compared by reasoning, not by measurement. `TokenReplicationTest` has the scenarios.

**Result.** On five local controllers on a shared machine, 100 changes took 65 ms in the median and 187 ms at most, with a new
TLS connection each, and all 500 requests sent after their replies saw them. A partitioned controller refused a revoked token
139 ms after healing.

## Where the state lives

A third class on the log would change every per-class array, quorum record and snapshot header. The tokens are instead one key
of the ownership class, whose commands already pass reservations in an overload. A command is a decided difference with a
base revision. A plain "add this hash" was rejected: the log may apply a proposal twice, and a late copy would undo a
revocation. The same compare-and-set keeps two concurrent revocations from removing the last two operator tokens.

## Without a leader

After a restart the log's tail is applied only under a leader, yet `accept-disks` needs authentication exactly when there is none.

| Option | Result |
|---|---|
| Use the snapshot, or `tokens.json` | Accepts revoked tokens, and locks out a rotated operator token |
| Trust a local copy of the newest table | An old disk accepts revoked tokens, for `accept-disks` too |
| A separate credential for such controllers | Breaks every script that runs `status`, and cannot be revoked |
| A local copy, verified against a majority (chosen) | Needs no election, and `accept-disks` needs a running majority anyway |

The cost is that a restarted controller in a minority gives no status. Its error names the missing controllers instead.
The majority is that of the log's newest configuration. The list of peers to dial was the first guess, but it includes removed
members from `config.json`: with c1, c2 and c4 as members and c3 removed, it would have demanded 3 of 4.

A linearizable read per request would add a round trip to each. One every 250 ms would add up to 9,000 requests per second at
48 controllers. A controller instead counts as current while its log stays ready, and after any loss of its leader, or a pause of a second, waits until it
has applied a barrier command of its own. A linearizable read was the first choice for that. With the ownership class pinned to
W=3 and one of three controllers down, the read never completed, so the controller refused the request that removes the pin.

A controller stays current for a second after it loses its leader, so that an election refuses no request. At first a revocation
waited only for live members. In 3 of 13 audit runs, a removed or briefly partitioned controller then admitted the token up to 0.9 s
after the reply. A revocation that lacks a confirmation now waits 3 s, until that controller has stopped counting as current.

## Files that differ at the upgrade

| Rule | Failure |
|---|---|
| The leader's file, or the union | One replaced disk revives a token on all controllers |
| The majority of files | Two replaced disks of three do |
| The intersection (chosen) | Drops a token that some file lacks, which that controller already refused |

Waiting for every file would block a cluster with a lost member, so the import records the absent ones, and each may narrow it
once. A controller on an empty disk has no say, since its file is the original and lacks the added tokens. New clusters take the
same path, so there is one way to get the first tokens.

## Backups

Tokens in a backup would spare clients a new secret, but a restore would revive every token revoked since. Clients need the new
authority's certificate after a restore in any case.

## As built at commit 9f978fd3

### Controllers without a leader

Tokens are part of the replicated log. A controller that might have missed a revocation serves less, and answers
`NO_QUORUM` to the rest:

| The controller | Serves |
|---|---|
| Has caught up, knows no newer tokens than those of its log, and has verified its tokens by a linearizable read or a commit that began within the last 2.5 s. It does so twice a second, and is not ready otherwise | Everything |
| Has answers of a majority from the last 2.5 s, with the tokens of at least half of the members. An empty disk has none. A peer whose newer log has other members counts only with their majority | `status`, metrics, reads of quorums, topology and load, and `accept-disks`, with the newest of those tokens |
| Has had such answers, or the tokens of a controller of the first row, since its start | The same without `accept-disks`. An unknown token gets `NO_QUORUM`, since it may be new |
| Has had neither | Nothing that needs a token, since its disk may be old. The error names the controllers that do not answer |

On a controller that runs but is cut off or removed, a revoked token therefore keeps the reads of the third row. A majority
on which no disk has the revocation, because disks were restored from copies, also accepts it for `accept-disks` until a
controller that has it answers. `accept-disks` keeps every token change that one of the running controllers has stored, and loses the others.

If most disks are lost, `accept-disks` needs an empty disk to count. Start that controller once, stop it, delete the file
`tokens` from its data directory, and start it again. Then send `accept-disks` to a controller that has its data.

### After a fork

The side that survives a [fork](restarts-and-old-disks.md#forks) keeps its own tokens. Repeat there the changes, including revocations, that only the other side made.

Without a leader, the newest tokens are those stored under the newest membership, and then after the latest `accept-disks`, by the clock of its leader.
Controllers store their tokens again just after a membership change. If the tokens of both sides have the same membership,
the older ones look like those of restored disks. The newer ones then count for `status` and `accept-disks` until there is a leader, and `accept-disks` keeps them.

### tokens.json

This file holds a cluster's first tokens:

```json
{"tokens": [{"name": "billing", "role": "reader", "sha256": "<output of: printf %s SECRET | sha256sum>"}]}
```

A controller reads it once: at its first start on a data directory that `init` or release 0.1.0 wrote. Later edits have no
effect, and neither has the file of an added controller or of one with an empty disk.

The cluster imports the tokens that the files of all members have, each with its lowest role, and controllers log a warning
for the others. A member that was down during the import removes the imported tokens that its file lacks when it returns.
A token without a unique name gets one from its hash, such as `billing-d4735e3a`.
