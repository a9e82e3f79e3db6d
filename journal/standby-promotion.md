# Promotion, replacement and editing of standby paths

## Promotion

One ingress rule serves both legs of a direction, each leg is confirmed by itself, and a promotion must not wait for any rule but that one.

| Option | Assessment |
|---|---|
| An ordinary move onto the standby's links | No new operation, but it needs labels, table entries and all confirmations again. It remains the way to an unconfirmed standby path |
| A renewal: the primary leg gets a twin of the standby path under a new revision | Per-hop labels and entries are booked twice, so a full table could refuse a promotion. The switch side needs a special case to trust the twin |
| Append the standby path to the primary leg with its own revision | Both paths of a reserve have one revision. A delayed confirmation of it would free the old path while the ingress uses it |
| Exchange the two legs whole | Chosen. No path changes, so no resource is needed, and the return after a repair is the same operation |

The exchange has three consequences, all found by reasoning:

- **A confirmation on its way names the wrong leg.** The promoted leg has one confirmed path, so none can harm it. The demoted leg may hold a path that is in use, so its confirmed revision becomes the decision's minus 1,
  which rejects them (`LegsTest.delayedConfirmationOfTheStandbyLegDoesNotCountForTheDemotedOne`). It stays active only if it really was confirmed. A field for the last exchange would have cost every plain record 8 bytes.
- **Role and revision no longer identify a path.** Direction, revision and first link do, since the paths of one decision are disjoint.
- **A promotion adds no path**, so a proposal from before it would count as current, and a second one would exchange the legs back. Proposals name the first link too. Requiring the exact revision would let resizes prevent restoration again (OUTAGE-9).

## One form for every change

A route lists all paths that the record shall have, and `PathChange` derives the steps: exchange, keep, add or retire. Promotion, replacement, drains, removals, reroutes, edits and the victims of a preemption all go through
`PathRules.moveRecord`, so none has its own checks, and `RestorationSimulator` needed no change. The exchange and the retirement only prepare the next operation, so each change is one revision.

## Policies

| Question | Choice and reason |
|---|---|
| A standby path on a drain, with no other | Given up. Keeping it would block every drain on a ring, and the maintenance would break it anyway |
| A resize that only one path can carry | Refused, unless the reservation is already unprotected. Otherwise a successful call would silently end the protection |
| May a later standby path preempt? | At first no: it would stop working traffic for an idle path. A request may, since it is refused otherwise. [OUTAGE-675](bugs/OUTAGE-675-low-priority-keeps-standby-bandwidth.md) reversed that |
| Which victim within one priority? | First those that keep a path. By size alone, a plain reservation went `DOWN` while an idle standby path stayed |
| When is a missing standby path added? | After the promotion is confirmed, so that its rules do not delay that. It uses no headroom |

Turning protection on can preempt, so it needs the token's grant for the stored priority, like a higher bandwidth. The first version missed that.

## Retries

A run on three cores (1,500 switches in rings, 9,800 reservations, half of them protected, a tenth with a higher priority, a failed spine and flapping links) passed `check`, and left 614 reservations unprotected.
Dry runs for a sample of 60 all got `NO_CAPACITY`; most had lost a path to a preemption or a failure. Repeating their searches every second took 0.11 of a core on each controller, and controllers also searched each other's shares, which looked stalled.
A failed search now waits for a change of a link, of the inventory or of its record, or for 10 s, and no controller takes over a missing standby path. That is a tenth of the searches in a calm network by construction; the run was not repeated.
The price is that a controller that is alive, not degraded and yet proposes nothing leaves its share unprotected.

Nothing orders the shares here: one controller can give capacity to a standby path while another still has broken paths to restore.

## Cost for plain reservations

10,000 reserves and restorations of 6 hops in `ScriptedCluster`, three replicas on one thread; the best of 10 rounds in CPU time, alternately, on a busy host:

| Commit | Reserve, us | Restoration, us | Allocated per restoration |
|---|---|---|---|
| 30374e7c, before | 49, 40, 43 | 21, 19, 24 | 37.7 kB |
| 34438d0d, after | 37, 40, 55 | 20, 18, 23 | 32.6 kB |

The differences in time are within the noise.

## Under faults

`StandbyFaultTest` mixes writes, edits, priorities, drains, cuts, switch failures and leader crashes on a crowded network, with table limits on the even seeds. 70 seeds passed.

## As built at commit 9f978fd3

### The life of a standby path

A reservation with `protection: "STANDBY"` has a second path, which is booked and installed beforehand.

```sh
netquorum reserve voice --source a --destination c --bandwidth-mbps 100 --max-delay-us 20000 --protection standby
netquorum edit voice --protection none
netquorum list --unprotected
```

`path` is the one in use, at first the shorter, and `standby_path` the other, with `standby_delay_us`. The two share no link, transit switch or [risk group](../docs/topology-files.md#limits-and-risk-groups).
Each meets the bandwidth, the delay bound and the exclusions, and `INSTALLED` needs both. Standby bandwidth is dedicated: no other reservation shares it.

A reservation that loses one path stays up *unprotected*, with an empty `standby_path`. `status` and the metric `reservations_unprotected` count those.

| Event | Result |
|---|---|
| A reserve, or an edit that turns protection on | Without a pair, `NO_PATH` or `NO_CAPACITY`, with the [figures](../docs/api.md) of a pair |
| A resize, edit or reroute | Keeps a path if it can, and never gives up the standby path: it is refused instead. An unprotected reservation needs only one path |
| The path fails | The standby path is *promoted*: one decision without a search, ahead of all restorations. If it has failed too, the reservation is restored like any other |
| The standby path fails, or is missing | A new one is searched for in the background, within a second of a change of any link and otherwise every 10 s. It avoids flapping links. The path in use moves only if it blocks every second one |
| A drain or removal | A path on it is promoted away from, and a standby path on it is replaced, or else given up |
| A repair | Both paths return to clearly better routes within two minutes, if necessary by exchanging their roles |
| The paths come to share a risk group | The standby path is replaced or given up within two minutes |
| [Preemption](preemption.md#priorities) | A request preempts for both paths, but a later standby path for none. A victim gives up only the path that the winner needs |
