# The labels of shared rules

**Problem.** A shared rule matches its label on every link port, and a service rule outputs to a customer. A label that means two things, on two switches or at two times, delivers one customer's packets to another.
The options were compared by reasoning.

## In space

A service label of 16 + port, as in the first prototype, is the same on every switch, so any packet that reaches a wrong switch is misdelivered. Labels are therefore allocated, and skip those that any switch uses
while half of them are free. The reference load has 30,000 service labels of 524,269. The rings have 415,000 segment labels, so those repeat there; a misdelivery needs both kinds to repeat.

The first design gave both kinds all 2^20 values. A host can send a stack through a per-hop path, whose top label is then a link label, so segment labels had to stay above those.

## The order of allocation

| Option | Objection |
|---|---|
| One cursor for the network | It wraps in under a minute at 20,000 writes/s, and a restore relies on long cycles |
| A cursor per switch, counting up, as for links | Runs of used labels grow as in linear probing. Cursors meet at their ends and travel together, which shortens each cycle and lengthens the searches |
| A cursor per switch with its own stride, modulo a prime (chosen) | None found. A search takes 1 / (1 - load) steps on average, and a cursor is just the last label |

## In time

A cycle does not bound the time until reuse: a label can be freed just ahead of its cursor. A switch may forward by a deleted rule for up to 3 s.

| Option | Objection |
|---|---|
| A tombstone per freed rule, in a queue | 100,000 more entries at the peak rate, in memory and in snapshots |
| Only the leader remembers what it freed | A new leader does not know |
| The leader's Unix time | It can step |
| Two bit sets for the whole network, rotated after 3 s of logged time (chosen) | A label rests on all switches, for 5 to 10 s. That is an estimated fifth of the labels at the peak rate |

The leader logs the time only while more than 511 labels rest, so an idle cluster logs nothing. If a search finds no label in 4,096 steps, the path gets per-hop rules and converts later.

## As built at commit 9f978fd3

### Labels

Segment labels and service labels have 524,269 values each. Every switch visits them cyclically, in an order of its own.

| Invariant | Consequence |
|---|---|
| While fewer than half of the values of a kind are in use, no two rules of the network get the same one | A packet that a [swapped cable](distinct-labels.md#swapped-cables) brings to another switch is dropped. The reference load has 30,000 service labels, and 200,000 to 440,000 segment labels |
| A freed label is not allocated, on any switch, for 3 s of logged time | That is the longest `flow_cache_lag_ms` |
| A restore or `accept-disks` skips 65,536 to 196,607 labels on each switch | No label of the lost history returns, unless a switch allocated more than that since the backup |

After a restore, a source that its owner cannot reach may still send the traffic of a lost reservation over shared rules. It goes to that reservation's egress port, and no bandwidth is booked for it.
