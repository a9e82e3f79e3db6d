# An inventory change books its own detours (OUTAGE-68)

**Problem.** `remove-link` took a working reservation `DOWN` when the detour was too small, and exited with 0 without naming it. A raised delay did the same.

**Invariant.** Unless a change is forced, each reservation whose path it breaks has a new path before the leader decides anything else.

| Option | Verdict |
|---|---|
| Predict at the origin, then let restoration run | The first plan. A reserve can take the detour in between, and the controllers restore in another order than the prediction, which matters when the detours are nearly full |
| Predict, and let the leader refuse if any affected booking has changed | A busy link is never removed, and the order is still open |
| Move first, then remove | A refusal after half of the moves has changed something |
| Search at the leader | Seconds on the admission thread for a busy switch, or on the search pool that new reserves need |
| The origin plans, and the leader checks the plan and books it with the change | Chosen |

Both sides run `RestorationSimulator`, which applies real decisions to a copy of the state with admission's `PathRules`. Table entries, labels and the memory budget therefore count as they do in a real
restoration, without a second model of them. The leader searches only for reservations that appeared or lost their detour after the plan, at most 256; beyond that, or if one has no path, the origin plans again
and gives the refusal. The leader logs the slots that it moved or left without a path, so the reply names what happened, not the prediction.

**Costs.** The moves are not paced like a restoration, so the switches get them at once, as after a forced burst of resizes. Each side copies the state once, which shares its pages.
The plan is greedy in slot order, and keeps the old paths booked as make before break requires. It can therefore refuse a change for which another order would fit.
With table limits, all moves also need their second meter and egress rule at the same time, where a restoration could take turns.

**Measured** over HTTP, once, with 3 controllers on 4 cores, 3,000 switches and 40,000 reservations. For the busiest switch, which 9,096 reservations cross, the dry run took 529 ms and then 308 ms,
and the removal 1,173 ms. All were installed on their detours about 6 s later.

**A trap.** Path finders are cached by inventory revision. The simulated inventory has a revision that a real one may get later, so it must never reach that cache.
A removal uses the indexed finder of the current inventory with its links masked; only changed delays need a finder of their own.

**Late reports.** The plan first used restoration's search unchanged, which falls back to reports above the age bound. That costs nothing for a path that is already broken, but here it gave up a working one:
with all switches silent for 0.7 s, an unforced removal succeeded in 2 of 2 tries. The planner's view now has no late reports, so that removal gets `STALE_VIEW`, and a forced one leaves those reservations to restoration.

**Older controllers** drop unknown fields, so 0.3.0 would execute a dry run. The fence reply now has `api_version`, and the Java client sends no dry run or unforced removal without it.

## As built at commit 9f978fd3

### Remove a link or a switch

```sh
netquorum topology remove-link a 1                          # the link on port 1 of switch a
netquorum topology remove-switch a                          # the switch and all its links
netquorum topology remove-switch a --release-reservations
netquorum topology remove-link a 1 --dry-run                # lists what would move or become DOWN
```

| Reservation | Effect |
|---|---|
| Crosses the link or switch, and a detour fits | Rerouted, make before break. The detour is booked with the removal, so no other write can take it. The command does not wait for its installation: unplug the link once the moved reservations are `INSTALLED` |
| Crosses it, and no detour fits beside those of the others | Refuses the removal, which changes nothing, and is named. With `--force` it is named too, and is `DOWN` until a path exists |
| Starts or ends at the switch | Refuses the removal and is named, unless `--release-reservations` releases it |
| Released, but its ingress is the removed switch and never confirmed | Its bandwidth (`retiring_mbps`) and labels are freed once the neighbor has closed a [gate](port-gates.md#port-gates). The command waits up to 4 s for that. Remove a dead neighbor too |

The same holds for a `topology load` that raises a delay above a reservation's bound; links that the same load adds are not yet detours. The refusal is `NO_CAPACITY` or `NO_PATH`, or
`STALE_VIEW` if a detour needs links of unknown state. The dry run of a removal lists the reservations that would be `DOWN`, instead of failing for them. The reply has `moved_ids` and `down_ids`, at most 10,000 each, with their counts.

Those gates drop whatever a removed switch still sends, until it has lost its rules or another link on the port is verified. If it is connected, or connects
later, it is fenced and its rules and meters are deleted.

`topology load` adds a link or switch again, so also delete it from your file. A removed switch may return with another `dpid`, as
after a change of hardware, but no other id can take its old one. The ports of a removed link can get another link once no path
is booked on it. Labels continue from where they stopped on that port, and the epochs and binding labels of an id continue under a new `dpid`.
