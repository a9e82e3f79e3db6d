# Installing hop rules while the commit is in flight

## Problem

A reserve waited for three things in sequence: its commit at the hops' owners, their confirmations at the ingress owner, and
the commit of the retirement. A resize in place has no second step, so it is the control: with `wan.json`, a reserve's p50
was 16 to 21 ms above a resize's. A replica holds an entry 11 to 16 ms before it can know that it is committed (by calculation,
leader in Dallas), plus an fsync and two relay hops.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Reply on a notice from the ingress owner | Removes a whole commit, but a read can contradict the reply ([reservation-protocol.md](reservation-protocol.md)) |
| The origin sends the path to the hops' owners | No earlier for the farthest hop, whose route passes near the leader anyway, and the origin knows no labels |
| Derive labels from the log index | No prediction, but a set of used labels per link on every replica, and a new command |
| The leader predicts, and sends rules to the owners | One parse instead of 48, but up to 47 more messages per batch on the busiest thread |
| Each owner predicts its own hops from the appended entry | Chosen. No new message, command or replicated state |

## Safety

A confirmation promises that a rule stays. Before the commit, four things could break that promise.

| Hazard | Rule |
|---|---|
| The prediction is wrong | The confirmation carries the rule, and the ingress owner compares it |
| The entry is truncated, its rule removed, and an equal entry committed at the same index | The confirmation carries the term |
| An owner that takes over before the entry deletes the rule as an orphan | The confirmation carries the epoch |
| An earlier entry commits the same label, or a snapshot replaces the expected rules | The predicted rule keeps its match until its entry is decided |

My first design removed a rule when its entry was truncated, and named the entry by index and term. That is unsafe: a later leader
can still commit a truncated entry (Figure 8 of the Raft paper). An entry is now decided only when its index or a higher term is applied.

Eight mutations, each of which removes one of these checks, fail `PredictionTest`; five also fail the random simulation, which passes 5,000 seeds
without them.

## Latency

8 controllers with `wan.json` and the fast compiler on 14 cores of a shared machine, 800 switches, 1,500 requests/s, before (7953c8e) and after (a57d9e1),
alternately. Each cell is p50 / p99 in ms, from request to installed.

| Run | Reserve, before | Reserve, after | Resize, before | Resize, after |
|---|---|---|---|---|
| 1 | 136 / 205 | 113 / 175 | 115 / 200 | 108 / 174 |
| 2 | 124 / 192 | 119 / 185 | 108 / 189 | 113 / 197 |
| 3 | 130 / 195 | 113 / 175 | 112 / 188 | 106 / 179 |

A reserve's p50 is now 5 to 7 ms above a resize's, and its p99 no higher. What remains is two commits, of about 55 ms each at p50.

## Cost

Without a WAN, at 3,000 requests/s, the log threads used 53 and 61 s of CPU before and 60 and 64 s after; the switch threads 35 and 36 s, then 38 and 40 s.
Latency varied more between runs than between versions. With the WAN no CPU difference showed. A profile put the prediction at 1.3% of a controller,
nearly all of it a second parse of each command. It now decodes only the first candidate unless that crosses an owned switch; that gain was not measured.

I expected the rule objects and the record listener to matter, and made a hop rule two objects instead of five. In the same profile
they were under 1%; socket writes, reads and wake-ups were a third of the switch thread. Confirmations stay protobuf messages (0.8%).

## Mispredictions

I expected the leader's conflict repair to make predictions exact. But it left a proposal unchanged if its alternative path fitted, and each
such entry shifts the labels of all undecided entries on both paths. Share of hop rules without a right prediction, per 2,000 rules, while 12,000
reservations fill the hot links of 800 switches (one run each, on an overloaded machine):

| Leader | Share |
|---|---|
| Keeps both candidates | 0.5 to 42% |
| Removes a first candidate that loses | 0 to 6% |

## Reading decisions instead of predicting

Since the log holds [decisions](decision-format.md), an appended block names each path and its labels. `EarlyRuleFeed` reads them, so within a term nothing is
mispredicted, and restored paths are installed early too. The latency gain was not measured by itself, because it arrived together with the decisions.
Reading appended blocks is 2.6% of the state thread's samples with 5 controllers.

The comparison of content, term and epoch stays, because the leader of another term can use a sequence number again. Two things changed.

| Hazard | Rule |
|---|---|
| A sequence number no longer implies a log index. The block of term 3 is truncated, and term 4 commits an equal decision of term 2 at a *later* index. The ingress accepts the confirmation of term 3, since it has applied no higher term | An early rule ends when its sequence number is applied, not its index |
| One decision can create several paths | A confirmation also names the slot |

`PredictionTest` is now `EarlyRuleTest`. It fails if a rule ends one sequence number early, does not end with a higher term, or takes a match in use,
and if the ingress ignores the term.

## As built at commit 9f978fd3

### Before the commit

A decision names its path and labels. When a block is appended to its log, a hop's owner therefore writes each new rule, if nothing
else uses the rule's match, and confirms the path's rules. No ingress leads to such an *early rule*. A path gets none if it crosses a link
whose creation is not yet applied, and a per-hop path if that holds for its reservation.

An early rule keeps its match, even against a committed rule, until its sequence number or an entry of a higher term is applied. If its decision
did not commit, the rule is then deleted or replaced.
