# Meters of other writers

**Problem.** Meters have no cookie. Reconciliation took any unused meter with our flags and a rate in whole Mbit/s for an
orphan, and `ovs-ofctl add-meter br0 meter=1,kbps,band=type=drop,rate=10000` creates exactly that.

| Option | Result |
|---|---|
| Never delete an unused meter | Leaks one whenever an owner fails between a meter and its rule, until the table is full |
| Mark our meters in `burst_size` or in the rate | The burst has no meaning without its flag, and a marked rate is a wrong rate |
| Log the ids | A log entry per meter, on the path to `INSTALLED` |
| Take ids from `max_meters` downwards | One more request in each takeover, and still no boundary between ours and theirs |
| **Leave 1 to 100 to other writers** | Chosen. It covers the ids that people pick, and costs a small switch 100 meters |

## The upgrade from 0.1.0: a migration, since removed

**Problem.** 0.1.0 allocates from 1. A meter is added before its rule and deleted up to one probe interval after it, so a drain
under load leaves unused meters, and those below 101 were never deleted. The [upgrade audit](promise-audit.md) found orphans
on 158 of 900 switches.

0.1.0 deleted every unused meter of our format at each reconciliation. Continuing that on the switches that it has owned
loses nothing relative to the release. The question is how an owner recognizes such a switch.

| Option | Result |
|---|---|
| A. One of our rules uses a low id | Misses a switch whose only low meter has no rule |
| B. The previous owner ran 0.1.0 | Misses an owner in between that never reconciled, such as an interim owner after a full stop. Also misses a move between two upgraded owners just after the release of a 0.1.0 rule |
| C. This process has seen any 0.1.0 owner of the switch | Covers both, and new to old to new. A controller that starts from a later snapshot has seen none |
| C, and give each 0.1.0 rule a new meter at takeover, so that later owners need no evidence | Built first. No orphans, but it rewrites valid ingress rules, which F3 forbids: `check` reported 256 violations. The unit tests had passed |
| A flag in the replicated owner record | Not built. It changes the snapshot, and needs a log entry per switch to clear it, or else other writers never get their ids |
| A or C | Built in 19273aa |

Incarnations of 0.1.0 are random and positive, so new ones are negative. The sign has no false positives, unlike a tag in random
bits. 0.1.0 stores incarnations as `fixed64` and compares them only for equality, so no format changes.

3 controllers, 90 switches and the `bench` of 0.1.0 ran on 2 shared cores, once per cell. The numbers are the switches that failed
`final no orphan rule`; no other check failed.

| Upgrade from c706fd0 | To c41f882 | To A or C |
|---|---:|---:|
| Rolling, 250 requests/s for 130 s, seed 2 | 8 | 0 |
| Rolling, 500 requests/s for 70 s, seed 1; the cores were overloaded, and the load ended around the last restart | 18 | 0 |
| All killed under that load, then restarted | Not run | 0 |

**What it left.**

- A meter still leaks if both kinds of evidence are missing: the last 0.1.0 rule of a switch is deleted or replaced within one probe
  interval before a move, and the new owner started from a snapshot without a 0.1.0 owner of that switch. A later owner that has
  seen one deletes it. The same holds for a switch without such a rule that stays disconnected until no process has that
  evidence, and after the restore of a 0.1.0 backup, which has no owners.
- Another writer that points one of our rules at its own low meter triggers A.

## A permanent first id

The migration had to infer which switches had used the low range, and every inference had a gap. If the range of a cluster never
changes, there is nothing to infer. The question is where to keep the first id.

| Option | Result |
|---|---|
| A key in `config.json`, 1 if absent | Controllers can disagree, which leaks meters or deletes those of others, so the handshake would have to compare it. 0.1.0 refuses an unknown key. A backup needs the value anyway |
| A suffix of `cluster_id` | Peers, data directories and `add-controller` already compare that id. But it is another hidden tag, like the sign of the incarnation |
| A log command | Makes the id changeable, which brings the migration back |
| **A field of the ownership snapshot, 1 if absent** | Chosen. `init` writes a snapshot at index 1, as a restore already did at a higher index. Added and wiped controllers get it with the state |

0.1.0 drops the unknown field, which in its clusters is 1 anyway. A backup keeps format version 1 if the id is 1, so the tools of 0.1.0
can save and restore it during an upgrade. Incarnations are positive again; stored negative ones are only compared for equality.

3 controllers and 90 switches ran on 4 shared cores, once per cell. The numbers are the violations of `final no orphan rule`; no other check failed.

| Scenario | To 5961150 | To the permanent id |
|---|---:|---:|
| c706fd0 is killed at 300 requests/s with 30 reservations, and its backup is restored onto the same switches | 5 | 0 |
| Rolling from c706fd0 at 250 requests/s for 130 s; also for 100 s, which ended around the last restart | Not run | 0; 0 |
| Rolling from 5961150 at 250 requests/s for 90 s | | 0 |

In each rolling run, the old command line also saved a backup from the first upgraded controller, and its `init --restore` accepted it.

**The price.** An upgraded cluster still deletes another writer's unused meter of our format at any id, as 0.1.0 did, until it is restored
with a higher id. So does a cluster that a build between the two releases created, since its snapshots have no id either.

## As built at commit 9f978fd3

### Meters

A meter drops the packets above the reserved rate. Its burst is 5 ms of that rate and at least 600 kbit; `meter_burst_ms` and
`meter_min_burst_kbit` in [config.json](../docs/configuration.md#configjson) change that. A link's queue must hold the sum of the bursts of its reservations.
A sender should shape its traffic, because unshaped TCP reaches only a fraction of a metered rate.

Open vSwitch refills a meter's bucket whenever its rate changes, so each resize admits one extra burst ([MINOR-9](../docs/known-issues.md)). The owner takes that back
from a reservation that is resized repeatedly: it keeps the lower rate for a while before the next increase, and merges a long series of decreases.
Such a resize becomes `INSTALLED` up to 2 s later. An occasional resize does not wait.

netquorum owns the meters from the cluster's *first meter id* to 2^23 - 1, whatever their settings: it overwrites them, and deletes the unused ones. Lower ids belong to other writers.

| Cluster created by | First meter id |
|---|---|
| `init`, `local up` | 101 |
| `init --restore` | That of the cluster that wrote the backup |
| `init --first-meter-id ID`, with or without `--restore` | `ID`, from 1 to 1,000,000 |

The id is replicated state that nothing changes, so all controllers agree on it, added ones included. To change it,
[restore a backup](lifecycle.md#backup-and-restore). After a raise, an installed reservation keeps its lower meter until it is released, `DOWN`, or moved at another rate.
A lower meter that has no rule counts as another writer's, so stop the writes a few seconds before you stop the old cluster.

The owner takes the lowest free id from the first, so by default a switch needs 100 more meters than reservations that start at it,
counting those that were released or moved in the last second.

Deleting a meter deletes its rules. A meter of the range that a foreign rule uses is therefore reported and left alone, and a reservation that had it gets another.
The owner counts the rules of a meter one round trip before it changes or deletes it.
