# Owned tables and the handoff table

## Problem

Until 0.3.0, netquorum shared table 0 and the meter ids with other writers, and guessed from each listing what they meant. Six known issues came from that:

| Issue | Guess that failed |
|---|---|
| SECURITY-23 | The drop rule for unknown labels existed only after a listing had shown a wildcard rule, and moved below any foreign MPLS rule |
| WRONG-63 | A new foreign MPLS rule worked only after the drop rule had moved, which needs a listing and a free entry |
| OUTAGE-65 | The drop rule was no booked entry, and competed with restorations |
| MINOR-18, MINOR-30 | A meter was ours if its burst matched a setting that the log had recorded |
| MINOR-35 | Nothing noticed the end of a foreign rule outside table 0 |

A rule was also one label and one port, so nothing else could be written, and a foreign rule could be neither copied nor compared.

## Decisions

**Reservation rules stay where they were.** Per-hop rules remain a kind of path, so their keys are those of 0.3.0. The upgrade adds static rules, and needs no second entry for a rule that carries traffic.

**One drop rule for all MPLS**, at 39900.

| Option | Entries | Result |
|---|---|---|
| One drop rule per link port | One per link, changing with the inventory | A released binding label still reaches `NORMAL`, and is flooded to a neighbor that has the same label |
| A masked match on the labels from 2^19 | 1 | `mpls_label` is not maskable in OpenFlow 1.3 or Open vSwitch |
| A second handoff table for MPLS | 1, plus one per link | One `mpls,actions=NORMAL` there reopens SECURITY-23 |
| Drop all MPLS; the inventory declares foreign ports | 1, plus one per declared port | Sound, but a new attribute, and a log write before another writer's rule works |
| Drop all MPLS; the other writer adds an entry rule that names its port | 1 | Chosen. The rule works at once, whatever the controllers do, and is its writer's table entry |

**The drop rule never moves down.** An upgraded switch may have working MPLS rules below 39900, which must keep working. So the first drop rule goes below them, as in 0.3.0. My first version recomputed that at each listing.
That kept SECURITY-23: any later `priority=1,mpls` rule lowered the drop rule. Now the listed drop rule is a lower bound, and a later rule below it never gets a packet, and is reported.

**The handoff rule matches `metadata=0/0x4e51`**, which is true of every packet that a port delivers. I first wrote "of every packet in table 0", which [a test disproved](switch-test-finds.md). With an empty match at priority 0 it has the key of `priority=0,actions=NORMAL`, and would overwrite such a rule that a boot script adds between our listing and our write.
`OFPFF_CHECK_OVERLAP` is no guard, as far as I know Open vSwitch: it replaces an identical key without the check. I did not test that. The cost of the distinct key is that both rules exist for up to 5 s, during which the switch picks either.

**The handoff table is 100, not 1.** Foreign pipelines use the low tables. Packets that table 0 used to drop would have entered their table 1, past their filters. The private tables are the 8 below it, so one setting places both.
A high table makes `goto_table:1` impossible after a move. Refusing those rules would exclude every foreign pipeline with several tables, so on Open vSwitch the copy uses `resubmit(,1)`.

**The move keeps no state.** It copies, adds the entry rules and the handoff rule, and deletes the originals from the lowest priority up. Deleting from the top would let a low `NORMAL` take the packets of a deleted filter.
The static rules are a function of the listing that ignores an original once its copy exists, so a new owner continues to forward correctly after any prefix, and repeating the command completes it.

**Faults are computed by the reader.** The owner publishes the keys of the foreign rules that outrank a classifier, and each controller compares a reservation with them when it is read.
Publishing the affected reservations instead would grow with the reservations, and lag behind new ones. The old audit's 100,000 comparisons per switch and period are gone.

**Meters are owned by id.** The exception is a meter that a listed foreign rule uses, since deleting it deletes that rule. Rule counts now cover all tables, so the owner sees such a rule come and go within 5 s.
This gives up two things that 0.3.0 did: it kept unused foreign meters in the range, and it read a meter's rule count before each change, which cost a round trip per resize and release. Both are upgrade steps.

## Measurements

Open vSwitch 3.1 with the userspace datapath, four bridges and three controllers, on four cores that two other test clusters shared.

**Upgrade.** The real release 0.3.0 installed one reservation. Its source had five foreign rules: a default rule at priority 0, a VLAN filter, a rule with a foreign meter 500 and `goto_table:1`, an MPLS rule at priority 9, and a rule in table 1.
Six streams of 70 frames/s ran while all controllers stopped, 0.4.0 started on their data directories, and `move-foreign-rules` ran. Four runs, all before the change to swaps below:

| Run | Stop until static rules | Reserved frames | Foreign frames | Filtered frames and unknown labels |
|---|---|---|---|---|
| 1 | 14.6 s | 2,029 of 2,029 | 6,098 of 6,098 | 0 of 3,509 |
| 2 | 18.2 s | 2,265 of 2,265 | 6,791 of 6,791 | 0 of 3,845 |
| 3, with link probes | 16.6 s | 1,906 of 1,906 | 5,713 of 5,713 | 0 of 3,649 |
| 4, kernel datapath | 9.0 s | 1,443 of 1,443 | 4,329 of 4,329 | 0 of 2,702 |

No frame was modified, the foreign meter stayed, and the ingress rule was not rewritten. `DatapathContract.upgradeAndMoveOfSharedTablesLoseNoFrameAndNoForeignRule` repeats this from the tables of 0.3.0, without its program.

**Duration of a move**, over HTTP, single runs. Each rule has its own priority, which is the worst case, since a barrier separates the deletions.

| Rules | Deletion with the exact cookie | With a cookie mask that omits one bit |
|---|---|---|
| 1 | 0.14 s | 0.58 s |
| 1,000 | 0.39 s | 0.71 s |
| 20,000 | over 8 s, the timeout of the forwarded call | 3.5 s |

I suspected that Open vSwitch serves an exact cookie from its cookie index, and so compares every rule with cookie 0 at each deletion. The last row agrees, but I did not profile the switch. The first two rows are within the noise of the shared cores.

## Swaps dropped frames with two tags

I had assumed that the actions of 0.3.0 could stay byte for byte. Then both QinQ tests failed on the kernel datapath, with 0 of 14 and 0 of 15 frames, and I first blamed a switch restart in the test before.
A path from the real 0.3.0 delivered 76 of 76 such frames, also after the upgrade. Its datapath flow at the transit switch had no MPLS action at all: both links had the label 16, as in every earlier test.
Links now get different labels, which exposed a swap that Linux 6.1 does not execute on a frame with two tags. So 0.3.0 has the same rules and presumably the same loss wherever two labels differ.
A swap now detaches the tags as a pop does, and both tests pass. The upgrade therefore overwrites each transit and binding-label rule on Open vSwitch once, in place.

## Limits that remain

- A foreign rule above the drop rule can forward unknown labels, and one that pushes a label onto a link can inject packets. Neither can be prevented without deleting the rule; the first is reported.
- A foreign rule that uses a meter of the range is protected only once it is listed, up to 5 s after it was added. A release in that time deletes it.
- `handoff_table` is a setting of each controller, not replicated state. Controllers that disagree move the handoff rule at each takeover.

## The rule count of a meter is read again

Protecting a meter only once its foreign rule was listed left 5 s in which a release destroyed that rule, and a resize changed its rate. Release 0.3.0 had a window of one round trip, so this was a regression, and two tests had been adapted to it.

| Option | Result |
|---|---|
| Count only before a deletion | Free for users, since no reply waits for a deletion. A resize would still change another writer's rate |
| Count, and list the tables again if the count is too high | Loops without a delay on a switch whose count is wrong, and that switch completes no resize |
| **Count before each change; a count that is too high adds a reference to the meter** | Chosen. The reservation gets a new meter by the existing rule for shared meters, and the next audit lists the tables, so a wrong count costs a meter for 5 s |

The command stays in flight across both batches, so the reconciler's accounting of entries is unchanged. A resize costs one more round trip to the switch.

## As built at commit 9f978fd3

### Rules of other writers

netquorum never overwrites or deletes a rule with another cookie, except in the move below. A rule in the handoff table takes no reserved packet, whatever its priority.

A foreign rule in table 0 or a private table keeps working, and is [reported](../docs/incidents.md#problems-in-status). While table 0 has one with priority 0, there is no handoff rule.
One that overlaps a reservation's rule, with at least its priority, is the fault `FOREIGN_RULE` of that reservation. If a switch has more than 256 rules from priority 35000 that can match IPv4 or MPLS, the others count as matching every packet.
The owner counts the rules every 5 s, and lists them when a count changes, or else, up to 256 foreign ones, every 2 minutes. It deletes a rule that another writer adds with netquorum's cookie.

`netquorum move-foreign-rules SWITCH...`, or `--all`, moves the foreign rules of table 0 to the handoff table without losing a packet. `--dry-run` only checks them.
Their priorities and cookies stay, and their counters restart. They then get no reserved packet, and MPLS only if they name that Ethernet type, for which the move adds an [entry rule](#unknown-labels).
On Open vSwitch, a `goto_table` to a lower table becomes a `resubmit`. An interrupted move leaves all rules working; repeat it.
Their writer must not change the rules meanwhile, and must use the handoff table afterwards. A switch keeps all its rules where they are if one of them:

- has a timeout, matches metadata, or is in a private table;
- continues in a table that the handoff table cannot reach, or has an extension action that may refer to a table, such as `learn` or `ct`;
- forwards MPLS without an `in_port`, or from a link;
- would lose packets to a rule that the handoff table has already.

It also keeps them if a rule of another table returns packets to table 0, where their metadata can miss the handoff rule. Groups and learned rules must not do that either; the move does not check them.
A move is limited to 100,000 foreign rules on the switch, and to 2,000,000 pairs of a moved rule and one that the handoff table has already.

### Unknown labels

A label has a meaning on one link or source only, so the next switch would take a forwarded packet for another reservation's. A static rule therefore drops every MPLS packet that has no rule, as after a release.
To use MPLS on a port that is not a link, add an *entry rule* to table 0, with a priority from 39901 to 39999 and any further match fields. Keep that traffic off the links.

```sh
ovs-ofctl -O OpenFlow13 add-flow br0 priority=39950,in_port=10,mpls,actions=goto_table:100
```

If table 0 has foreign rules that forward `mpls` when the drop rule is first written, as after an upgrade, it goes below them until they are moved. It never moves below a later foreign rule, and it stays until the switch holds its replacement.
A foreign rule above the drop rule can forward unknown labels, and `status` says so.
