# Link probes

**Problem.** The state of a link was the carrier of its two ports. Two swapped cables stayed `UP`, and so did a link that dropped everything.

## The rules

The far switch must stamp its port into the probe, which standard OpenFlow can do only with one rule per port. The return must reach the controller
from link ports only, or any host could flood it. The reference network has 240,000 link ports.

| Option | Rules per switch | Why not |
|---|---|---|
| A stamping rule and a return rule per link, and a metered rule for the rest | 2 per link + 1, and a meter | Twice the rules; a transit switch may have no meters |
| One return rule that matches a secret address | 1 per link + 2 | The secret must survive takeovers, and leaks for good once a cable is plugged into a host |
| Stamp in the action set, and decide in a second table | 1 per link + 3 | Needs `write_actions`, which nothing else uses |
| **Copy to the controller, stamp, and decide in a second table** | 1 per link + 2 | Chosen. A probe costs two packet-ins instead of one |

The second packet-in became useful: an end that sees a request which contradicts its result probes at once. One carrier loss thus reveals both links of a swap.

LLDP's address would keep a bridge with `NORMAL` from flooding a probe, but a link through a transparent bridge, which works today, would then never verify.
The probe uses an ordinary multicast address, and is sent only when the far end reports its rules. That one condition also covers the upgrade, and a new link,
whose far port would otherwise answer with the stamp of "no link".

## The states

My first idea was to report a port as down until its probe returns. With limited probes, a storm would then show `DOWN` for longer than the age bound
while the link is up. `state` therefore follows the carrier, and `verification` is a field of its own.

I also considered using a suspect link as a last resort, like a damped one. That answers `INSTALLED` for a path that is known to lose everything, so it gets no new path.

At first one end's loss made the link unusable for certain. A switch that restarts with its carriers up loses probes until it has its rules, and a request would then get `NO_PATH`
for a link that is sound. Now one end's loss moves paths and makes the other end probe, and only both justify a refusal.
I made that change for a simulator seed that had a wrong `NO_CAPACITY`, and the guess was wrong: the seed failed the same way afterwards. Its cause was a switch that was both avoided and at a learned limit,
which the refusal did not name.

The Java client merged watch messages by a key that was the link without `state` and `damped`, so the new fields made one link two. An existing test found that.

## Limits on the rate

Each controller has one ordered set of timers and three queues with fixed rates. A port has one pending step, and a carrier loss cancels it. In `SwitchProberTest`, 40,000 events/s on
2,000 ports cause 500 probes/s instead of 20,000, and all ports are verified 4 s after the storm. An idle port sends 24 frames in ten minutes.

## Cost

A local cluster of 3 controllers with 5,000 switches and 20,000 links, on 4 cores of a machine with a load average near 30. These are single runs, in the order listed, and the new build has the other changes of 0.4.0 too,
such as the emulator's tables, so the differences are upper bounds for the probes.

| | 0.3.0 | With probes |
|---|---|---|
| `local up`, until all links are usable | 22.6 s, 22.1 s | 34.9 s, 34.7 s, 30.3 s; it now writes 60,000 static rules |
| After killing all controllers: ready | 8.0 s | 9.1 s, 8.3 s |
| The same: all links usable | 23.0 s | 33.5 s, 28.5 s |
| Idle controllers | 0.89 cores | 0.90 cores |
| The same with the emulators | 1.34 cores | 1.49 cores |

After the restarts, the first status in which 99% of the links were fresh had no pending link either, so the time goes into taking over the switches, not into probing.
I did not find out which part of the takeover has become slower; the listings now include the static rules.

## As built at commit 9f978fd3

### Verification

Both ends of a link probe it: when the port comes up, the switch connects or gets a new owner, or the link is added, and otherwise every 40 to 60 s.
`GET /v1/topology` and `netquorum topology` show the result.

| `verification` | Meaning | New paths | Installed paths |
|---|---|---|---|
| `VERIFIED` | The probes of both ends return from the right ports | Yes | Stay |
| `PENDING` | None has returned since the link was added, lost its carrier or was unreachable | No; a request that needs the link waits up to 1.5 s | Stay |
| `SUSPECT` | Five probes in 3 s were lost | No | Move, make before break, or stay with the fault `LINK_SUSPECT`. They become `DOWN` only if no probe has returned since a carrier loss |
| `MISCABLED` | A probe returned from another port. The link's `state` is `DOWN` | No | Move or become `DOWN`; the fault is `MISCABLED` |

A link stays `PENDING` while one of its switches refuses the probe rules, as a full table does after an upgrade. A restoration that has no verified path may use such a link.

A faulty link is probed again after 2 s, so a repair needs no command. `status` says where a cable leads, and its `pending_link_count` counts the links that await a probe:

    switches with a problem: 2 (s1 is miscabled: port 1 leads to s2:2 instead of s2:1, ...)

`verified_mtu` is the larger of 1512 and 1526 bytes at which probes pass in both directions, or 0. It decides whether paths use [shared segments](path-conversion.md#per-hop-paths).

Probes find a link that loses nearly everything, within about a minute. Use [BFD](../docs/deployment.md) to find it faster. Equipment along a link must pass
multicast and unicast frames of the Ethernet type `0x88b5`, which other writers cannot use on these switches. A link also becomes `SUSPECT` if unreserved traffic
displaces its probes, which [queue 1](../docs/deployment.md#7-configure-the-ports) prevents, or if a foreign rule above priority 60000 in table 0 takes them.

### How it works

The owner sends a multicast frame through the port, in queue 1. [Static rules](segment-tables.md#rules) of the far switch write its dpid and port into the two addresses and
return the frame, so that switch needs no control connection.

| Invariant | Result |
|---|---|
| Only a link's port leads to the controller, and no rule passes such a frame from one port to another | A host on an access port can neither forge a verification nor load the controller |
| A link is probed only after both of its switches have confirmed their rules for it | An upgrade moves no path |
| A new owner starts from the last reported result | A takeover leaves links verified |
| A probe counts as lost only after the switch has answered a later request | A slow switch or a paused controller makes no link suspect |
| Loss justifies a refusal only once both ends report it | A restarted switch causes `STALE_VIEW`, not `NO_PATH` |
| A controller probes 20,000 ports a second. Of those that lost their carrier twice in 4 s, it probes 500 and then 50 a second at once, and the others after 0.8 s with a carrier | A flap storm adds little load, and delays no other link |
