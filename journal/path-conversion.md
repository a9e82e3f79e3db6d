# Converting paths between per-hop rules and segments

**Problem.** The guide of release 0.3.0 asked for a link MTU that holds one label. Three labels on such a link lose every full-size packet and no small one, which no confirmation shows.

**Invariant.** A path has segments only if each of its links passed a probe of that size when it was decided. The probes are in the view, not in the log, so the leader reads its own view, and the decision records only the form.
A link that is stale or still being measured counts as failed. That costs rules for a while, and never packets.

| Who converts | Result |
|---|---|
| The restorer of each controller | It has shares, searches and proposals, but a conversion needs none of them, and each controller would need its own limit |
| The leader (chosen) | It has the state and a view. A move onto the same links needs no search and no bandwidth, and one count limits the whole cluster |

The leader visits 4,096 slots and 4,096 links four times a second, and keeps at most 256 conversions unconfirmed. It keeps no queue, so a new leader has nothing to recover. The limit is a guess: it converts the reference load in
200 s, and gives the busiest spine about 130 deletions per second.

Conversion also goes back, since equipment along a link can lower its MTU. That waits for 10 s of reports that the link is up and small, because each new owner reports no size until it has measured one.
A conversion to segments uses no headroom: it would keep those entries for good.

A new link was first verified by a small probe and measured afterwards, so the paths that waited for it got per-hop rules, and a new revision a moment later. Its first probe now has the full size, and a small one follows.

On a local cluster, 2,995 reservations that release 0.3.0 had stored on 300 switches converted after the upgrade. A load with a switch failure then ended with 6,630 rules for 3,037 reservations, and `check` found no violation.
That restart also restarted the emulated switches, so it does not show that no packet is lost; `LinkProbeTest` does, in both directions, with a packet every millisecond of virtual time.

**Found by reading.** An inventory change simulates its detours and then logs them, and stops the controller if they differ. The view can change in between, and with it the form and the booked entries.
The simulation now remembers each size that it read.

## As built at commit 9f978fd3

### Per-hop paths

A path has one label and a rule of its own at each hop if any of these holds:

- A link's [`verified_mtu`](link-probes.md#verification) is below 1512, or 1526 for Ethernet. Three labels need 8 bytes more than one.
- The new shared rules would exceed a switch's [`max_rules`](booked-entries.md#bookings), or the memory for new reservations.
- The labels are exhausted.

The leader **converts** an installed path when that changes, by a move onto the same links: make before break, under a new `revision`, at up to 1,000 paths per second.
A path returns to per-hop rules once a link that is up has failed the full-size probe for 10 s. If equipment lowers the MTU under a path without a carrier loss,
its largest packets are lost until then, and until the next probe, which takes about a minute.

## The upgrade from 0.3.0 with real packets

The runs in [owned tables](owned-tables.md) predate segments, and their script was not kept. `ReleaseUpgradeTest` now does it, given a build of d1b5bbc:

    mvn test -pl cli -am -Dtest=ReleaseUpgradeTest -Dsurefire.failIfNoSpecifiedTests=false -Dnetquorum.oldLauncher=OLD_CHECKOUT/bin/netquorum

Release 0.3.0 creates three controllers and installs four reservations on four Open vSwitch 3.1 bridges, with the link MTU of its guide, 1520. One source has five foreign rules and a foreign meter.
Nine streams of 70 full-size frames/s run while all controllers are killed, this build starts on their directories, all four paths convert to segments, and `move-foreign-rules` runs.
The switches have the current guide's other settings, among them the `tc` filter for probes, which is an upgrade step.

| Datapath | Reserved frames | Foreign frames | Filtered frames and unknown labels |
|---|---|---|---|
| Userspace | 7,754 of 7,754 | 5,820 of 5,820 | 0 of 3,884 |
| Kernel, over TLS with the shared certificate of the old `init` | 9,977 of 9,977 | 7,487 of 7,487 | 0 of 4,997 |

No frame was modified. The foreign rules were unchanged until the move, and the meter after it too. On the userspace datapath, the two forward paths through one transit switch were seen to share its rule.

Two earlier attempts failed by my own wrong expectations, before the frames were counted: I listed Open vSwitch's internal table 254 as foreign, and expected a clean `status`, although a foreign meter in netquorum's range stays reported.

A second run, on 2b9e3985, lost nothing either: 8,450 reserved and 6,342 foreign frames on the userspace datapath, and 20,871 and 16,012 on the kernel datapath.
