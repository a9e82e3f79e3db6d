# The local switchover

## Problem

A promotion through the log takes a report to the restorer, a proposal, a commit, and the way to the ingress owner. Propagation alone gives that a p99 of 95 to 119 ms
across the WAN, against a target of 100 ms, and it stops during an election. The report to the ingress owner alone takes 46 ms.

## Options

| Option | Result |
|---|---|
| Only promote through the log | Kept, as the step that frees the failed path. By itself it misses the target by its floor |
| Switch locally, and report that to the log, which then swaps the legs | Rejected by a model: a deposed owner's report can arrive after its successor has switched back |
| Fast-failover groups | Not tried. A group sees only the ports of the ingress, so it needs BFD on every path for the other links |
| The ingress rule is a function of the record, the view and the installed rule | Chosen. It logs nothing, and a new owner learns the position from the listing of the switch |

The choice needs no new safety rule. Both current paths are booked, an ingress never starts to use another one, and a confirmation of either leg says that the rule leads to one of the two.

## Decisions

- **Each leg confirms by itself.** With one confirmation per direction, a standby path across a faulty switch would keep the failed primary path booked.
- **A confirmed path needs no visibility.** The first version kept the general rule that a record must be visible before its ingress rule changes.
  A resize that was applied just before the leader failed would then have blocked the switchover for the whole election. A logged confirmation implies that the path was visible once.
- **The switchover keeps the meter** if both paths book its rate. The general move during a resize adds a second meter first, which is one more round trip.
- **Failures are pushed, recoveries polled.** The view calls `SwitchoverIndex` for each failed link, which costs one hash lookup in a storm. A recovery has no such event, since a feed
  becomes fresh without touching its links. Only the entries that are not on a working primary path are polled, every 50 ms, and a promotion ends that.
- **No new message.** The feeds already send the first change at once, and later ones within 8 ms at each of three controllers. A direct message from the reporting owner would save at most 24 ms,
  and would need every owner to know the protected ingresses of its links.
- **A third queue.** Switchovers precede clients' writes and background moves, but respect the command window, which holds about 70 ms of a saturated switch's work.
  In `SwitchoverTest`, with 1,000 moves queued at 1,000 commands/s, the switchover takes under 200 ms, and more without that queue.

## What failed

- A promotion was first planned as a renewal across legs: a copy of the standby path under a new revision. Random runs deleted a per-hop rule that the other copy still used, at seed 7, when the two legs confirmed in the other order. `SWAP_LEGS` keeps one path.
- The first test of the queue passed without it. Its backlog consisted of new reservations, which take turns with everything else anyway. The mutation test showed that.
- The first 50 seeds of the whole-controller simulator found a leader that stopped: a resize that also turned protection off left a series in `UnconfirmedResizes`, and the next confirmation lowered the booking of the retired leg.

## Checking a path that carries nothing

The API names no labels, so `check` cannot send a packet along a standby path, and would count its rules as orphans. `PathTracer` reads the possible label stacks from the flow tables, from the egress backwards, and traces each through the pipelines.
Shared segments can give one path several stacks. All count as used, so an orphan that happens to continue a standby path is missed.

## Figures

`bench --protected-share 0.1` with three failures of the busiest switch per run, on 8 controllers with `wan.json`. All processes shared **3 cores**, on which the p50 of an installation is 0.3 to 1.5 s instead of 0.1 s. Cells are p50 / p99 in ms.

| Switches, reservations | Run | First failure | Second | Third | `restore_ms`, whole run |
|---|---|---|---|---|---|
| 800; 5,300 | First, no limit | 197 / 237 | 59 / 99 | 46 / 89 | 707 / 1,692 |
| 800; 5,300 | Second, 2,000 changes/s | 46 / 66 | 79 / 705 | 39 / 53 | 523 / 1,474 |
| 3,000; 20,000 | First, no limit | 443 / 1,262 | 189 / 2,675 | 61 / 2,630 | 2,708 / 4,661 |
| 3,000; 20,000 | Second, 2,000 changes/s | 44 / 213 | 89 / 225 | 117 / 203 | 1,358 / 3,578 |

The busiest ingress changed 8 to 26 rules, so the rule limit costs at most 13 ms. 2% of the protected reservations had a failed endpoint, and none lost both paths.
The first failure of a process is the slowest, so the AOT training now has protected reservations. That gain is not measured.

`bench` knows a standby path only from the last reply. A reservation that has since lost it, or awaits a new one after an earlier failure, counts as a slow switchover. That is the probable cause of the
tails of seconds after the first failure. One such sample, in a run with priorities, was looked up in the history: a preemption had taken its standby path 11 s before.

On 48 machines, at the reference size and without a rule limit, two spine failures hit 3,874 protected paths. The worst region had 38 / 96 and 40 / 91 ms, while its restorations took 958 / 3,764 ms in the first failure.
Paths within one region had 26 to 41 / 68 to 92 ms by load generator, so their target of 50 ms is missed, and propagation does not set the tail. It was not analyzed further. Candidates are the hosts, which lost up to 2 of 6 cores,
the emulator's time to fail all links of a spine, the two intervals of 8 ms, and the command window of 128 at the busiest ingress, which changed about 300 rules.
40 paths count as repaired first. A path that had left the switch before the failure, unknown to `bench`, is counted so too; which case these were was not checked.

## As built at commit 9f978fd3

### Switchover

The owner of each ingress moves the traffic before the promotion, with one rule change that precedes all others of its switch. That needs no log, so it also works without a leader and on a minority side.

| The ingress rule | Condition |
|---|---|
| Moves to the standby path | That is confirmed and not down, and the last reports show a link of `path` as down or gated |
| Returns to `path` | Fresh reports show all its links as up, and, unless the standby path is down, none is damped or suspect and its switches have confirmed their rules again |

Until the promotion, replies still name the failed path as `path`. Either path may carry the traffic at any time, so neither is freed before the ingress has confirmed that it has left it.
The owner of the ingress must hear from the owner of an end of the failed link. If either has failed, the switchover waits for the [takeover](../docs/architecture.md#ownership), which needs a majority.

| From the failure of the busiest switch, in ms | p50 | p99 | Target for the p99 |
|---|---|---|---|
| All protected paths | 40 | 96 | 100 |
| Paths within one region | 41 | 92 | 50, missed |

These are the worst region's figures in one [run on 48 machines](../docs/benchmarking.md#on-separate-hosts) with `--bench-option=--protected-share=0.1`, two failures and no rule limit. Of 3,874 paths, 40 were counted as repaired first and have no sample.
The busiest ingress changed about 300 rules, which would take 150 ms at 2,000 changes/s.
