# Assumptions of the simulators that were false

Each change of the code shifts the random draws, so a wrong assumption that fails one seed in a hundred fails the fixed seeds sooner or later.
In each case below the controller did what its manual says. No seed, limit or timeout was changed.

## A removed link always fits again

Seed 2 with small tables failed in the operator's final load: `max_rules 30 of switch "s6" is less than the 31 entries that it would book`. A removal frees static rules, and reservations had booked them.

| Option | Verdict |
|---|---|
| Keep the rules of a removed link booked | Wrong for users: a removed link would take table space forever |
| Raise `max_rules` in the final load | The switch model and three checkers read the declared limit, and the liveness phase would no longer have full tables |
| Leave the link out | `Convergence` requires all links |
| Release reservations at that switch, one at a time | Chosen. Only this refusal counts, and only at a switch that has a removed link. Runs without it keep their draws |

The same seed on the same controller code passes with the new operator.

## Only a `DOWN` reservation ends a detour

Of 267 runs over the seven variants, 3 failed `ExactAdmission`, with `a link read shows the booking of a confirmed release` or an unexpected `NO_CAPACITY`. The message suggested a leaked booking.
The trace showed a move of another reservation during the probes. The checker already started its probes again after such a move, but only if some reservation was `DOWN`,
which used to be the only reason for one. Paths now also return after a repair, and to fewer hops at the same delay.

The probes now start again if a path has improved in the order (delay, hops). That order is finite, so the last round of probes runs on constant bookings and must be exact.
Waiting for the end of all moves was rejected: the checker would have to copy the damping of links.

## `accept-disks` is needed only if all undamaged logs hold the change

Seed 417 of the consensus simulator ([how it appeared](partition-availability.md#a-seed-that-the-last-append-shifted)): after a reboot of all five members, two logs held a joint configuration, and half of its new members were damaged.
The other three were unconfirmed, and therefore no quorum. `Liveness` now supplies the operator if the newest undamaged log holds the change, and the members that lack it are no quorum. It counts a damaged joining controller too.
Following the status text instead was rejected, since a controller that wrongly asks for `accept-disks` would then pass. On the commit that showed it, seed 417 fails with the old check and passes with the new one.

## A link with free bandwidth takes another path

One of those three runs, seed 25 with 8 labels, still failed, so the first guess that all had one cause was wrong. The only detour crossed a link that carried exactly 8 paths, and a link carries no more paths than it has labels.
`ExactAdmission` and `Convergence` now count the paths of each link from the listing. The check stays exact in both directions: a request that needs a ninth label must be refused.
