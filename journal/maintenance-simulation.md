# Simulating maintenance against a brute-force search

## Problem

The [whole-controller simulator](controller-simulation.md) had no drains, exclusions or edits, and found none of the 15 bugs of preemption and drains in 0.4.0. Each fix got a directed test, which covers its script and not its kind.

## Design

`MaintenanceSimulation` is a second workload with its own seeds, so those of the first keep their runs. Three controllers serve 4 to 7 switches and up to 24 reservations, with four priorities, standby paths and exclusions.
A run has three rounds. Each starts with up to 60 concurrent actions: writes, drains, removals, loads, and links that are cut, flap or drop their packets. Half of the rounds also kill, pause and partition controllers and switches. Eight single writes follow.

| Checker | When | What must hold |
|---|---|---|
| `SettledPaths` | After the concurrent actions, and after each single write | No avoidable defect lasts over 15 s, or the documented two minutes if it waits for a sweep. No reservation changes over 12 times. At the end, nothing changes for 65 s |
| `ExactChanges` | For each single write | A refusal has the true reason, and changes no path. No victim has a higher priority than needed. An unforced change enters no drain, and a removal lists the priorities of its victims |

Both read only the public API and the true link states. They list all simple paths and pairs, and share no code with the controllers.

| Option | Result |
|---|---|
| Check once after a fixed calm period | Not built. Two minutes for each of 27 checks is about 15 times the simulated time |
| **Poll each second, with a timeout per defect** | Chosen. A run takes about 4.5 s of one core, of which the brute force had a ninth before its bookings were indexed |
| Mutants in CI | Two of them took the test class to 185 core-seconds, since each compiles the controller anew. Two directed tests show instead that the checkers can fail |

## What it finds in 0.4.0

The same five files, compiled against the unchanged classes of 77f92c15, failed 73 of the seeds 1 to 170.
The bugs are attributed by their symptoms; the single runs were not traced.

| Symptom | Seeds | Bug |
|---|---|---|
| A standby path is missing, and a preemption would give one | 26 | OUTAGE-675 |
| A path stays on a link that drops its packets | 21 | OUTAGE-674 |
| An unforced removal moves a path into a drain | 11 | WRONG-680 |
| A path stays on a drain | 5 | WRONG-680 |
| A removal takes an unlisted reservation down | 2 | WRONG-673 |
| A path does not return after an undrain | 6 | WRONG-681 |
| A standby path stays on an excluded link | 2 | Probably WRONG-682 |

Single fixes were also reverted in today's code, with `MutantLoader`:

| Reverted | First failing seed |
|---|---|
| WRONG-681: a slot that meets an obstacle stays pending | 5 |
| WRONG-681: the candidate that keeps the primary path | 16 |
| WRONG-680: a path may keep its own drains | 6 |
| WRONG-682: a rejected standby path goes although the primary one stays | None up to 70 |

A mutant that searches with all lower priorities at once also survived 40 seeds: the selection on each link still takes the lowest victims, and few requests have a choice of routes.

## What it found in 0.4.1

[OUTAGE-890](bugs/OUTAGE-890-drain-keeps-a-high-priority-unprotected.md), in 5 of 240 seeds. Its other failures were my wrong guesses about the promises:

- A dropping link can go unnoticed for a minute, so the timeouts start once the view shows it. Until both ends have noticed, `STALE_VIEW` may replace a refusal.
- Paths return only after a repair or undrain. One that was created beside a full link stays on its detour after a release, so only older paths must return.
- A write that shrinks its reservation or lowers its priority lets waiting reservations preempt before its reply. Those victims are not its own.
- If a forced removal leaves two reservations of one priority without a free detour, either may win, and the victims differ. One seed in about 650 showed that.

## What it leaves out

Table limits, Ethernet services, excluded regions, removals of switches, dry runs, `simulate`, lasting unreachable switches, and writes or flaps that continue during a check. So it cannot find WRONG-670, WRONG-672, OUTAGE-684, OUTAGE-686 or OUTAGE-891.
It does not know why a standby path was lost, so it accepts any wait for a drain whose end would spare a priority, and missed [OUTAGE-895](bugs/OUTAGE-895-free-drained-route-prevents-preemption.md).
It also accepts that freed bandwidth gives a standby path only after up to 10 s, as the manual says.
