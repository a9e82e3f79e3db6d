# Evidence of revalidation instead of a lag

**Problem.** `INSTALLED` took 503 ms at the median, of which 400 were a timer for Open vSwitch's flow cache. The timer was also no guarantee: a round takes about 3 µs per cached flow, so a large cache outlasts any fixed lag.

**The signal.** In Open vSwitch's source (3.1 and later), the main loop expires rules only when the sequence number of the revalidators has changed, which happens after a complete round. An overwritten rule keeps its last-used time.
A rule older than 1 s that is overwritten with `idle_timeout=1` is therefore reported at the end of the next round. The report of a deletion needs an RCU grace period, so it shows that the main loop has moved on, and has told the revalidators of all earlier changes.
A loop end and two expiries, each requested after the previous report, enclose a round that began after the change. Trials with packets on the management socket, before this work:

| Signal | Trials with stale packets |
|---|---|
| Loop end and two expiries | 0 of 9,109 |
| One expiry | 107 of 336 |
| Three chained deletions | 173 of 336 |
| Barrier reply | 394 of 408 |

The source leaves three ways in which a round can miss a flow (a concurrent change of the userspace map, a flow that is locked during both dump and sweep, a failed update in 3.1). No trial has shown one.

**Batching.** One sequence at a time would make a busy ingress wait for the running sequence and then its own: up to four rounds. One sequence per batch would need sentinels and commands in proportion to the rate.
Instead there is one chain of expiries, and each advances every task that waited at its request. An expiry also implies a loop end, so the deletion only saves a round, and is skipped when the table has no free entry.
A busy switch gets two commands per round, and two per loop end at most every 10 ms. Sending the deletion with the change itself would save one round trip to the switch, but ties the sequence to the reconciler's batches. Owners are in the switch's region, so I left it; it was [built later](switch-thread-cost.md) for the CPU time.

**How many sentinels.** An expiry destroys the age, and I found no standard command that keeps it: a modification cannot set a timeout, and a hard timeout restarts with each addition. So a switch confirms at most half its sentinels per second.

| Option | Why not, or why |
|---|---|
| Only on switches with ingress rules | The first reservation of a switch waits 1 s, and most ingresses are quiet |
| 256 on every switch | 7.7 million rules on 30,000 switches |
| 8 on every Open vSwitch, and 4 more per expiry of the last second, up to 256 (chosen) | The first two writes are immediate. The pool keeps its peak, since bursts recur |

In the first second of a burst only the 8 are mature. Using them at once stalls for 950 ms. My first pacing spaced single expiries by 125 ms, and the longest installation of a burst of 100 writes/s took 619 ms in virtual time, worse than the timer:
the spacing ended too early, and a write needs two expiries. Pairs that are spread until the next sentinel matures keep it below 400 ms.

**Booking.** Admission does not know the kind of a switch, so every switch books 1/64 of `max_rules`, at least 9. A switch with any limit holds no more, and its other rules leave those entries free, also between an expiry and its replacement.
The sentinels are not entries of the reconciler: they would wait for its window and phases, and an expected removal is the opposite of what it repairs. They only report their count to it, and their rules to the audit.

**Missing evidence.**

| Case | Behavior | Reason |
|---|---|---|
| No report for 2 s | Request again, confirm nothing | A slow round looks the same, and is the case in which a timer is wrong |
| A report with another cookie or reason | No evidence | An earlier owner's, or an operator's deletion |
| No sentinel can be added, or the timeout is refused | A timer of 3 s, the largest lag | Waiting would deadlock a full table, whose releases need confirmations. It is an assumption, as on other switches |
| `flow_cache_lag_ms` on the node | That timer, no sentinels | For switches that only describe themselves as Open vSwitch, and for hardware offload |

**Other users of the lag.** Old hop rules and labels are freed by the logged confirmation. Meters, stopped first hops and a new owner wait through the same `FlowCache`, so all follow a slow round.
The windows of writes and restorations still allow for the configured lag as load-independent latency. That delays nothing, but lets an overloaded cluster queue 400 ms more than it needs to. Without it, a slow round or a paced burst would count as overload.

**A wrong guess.** I expected a busy ingress to expose the seeded bug of one expiry. It did not: in a chain, each round starts just before the next request, so one expiry is nearly always enough.
The bug needs a round that another change has started, on a switch whose chain is idle. When it survived that test too, the cause was a latency bug: one barrier reply adds two tasks,
and the loop end was requested after the first, so the confirmation waited for a third round. Requests now follow the end of the event.

**With processes.** Three controllers and one client on four shared cores of a host with a load average of 40 to 200, so all times are high. Milliseconds from a reserve until `INSTALLED`, as minimum, median and maximum of 10 or 15:

| Cached flows | Open vSwitch 3.1, userspace, one revalidator | Emulator |
|---|---|---|
| A few | | 51, 61, 138 |
| 10,000 | 216, 246, 354, with the third round of that bug | 93, 112, 159 |
| 60,000 | 498, 598, 753 | 235, 418, 451 |

With 60,000 flows, no frame sent after any of 10 reserves and 10 releases took the old rule (`noFrameAfterAReplyTakesAnOldRuleOfALargeFlowCache` with `-DcachedFlowCount=60000`). That is slower than the timer, which would have been too short.
The emulator was faster than the real switch here; the switch shared its cores with three other daemons and the senders, so this does not calibrate the model.
On the kernel datapath in QEMU, over TLS, rounds with 2,000 flows took up to 2.1 s, and the reserve rightly returned `COMMITTED` at its deadline. The test used 200 flows there for a while, which a review judged weaker. It has 2,000 again, and repeats the call until the reply says `INSTALLED` or `confirmed`.

## As built at commit 9f978fd3

### Flow caches

Open vSwitch forwards by cached old rules until it has *revalidated* its flow cache, which ends after its barrier reply. The ingress owner therefore waits between a rule change, or its listing of the switch, and the confirmation.
This delays `INSTALLED`, `confirmed: true`, the reuse of bandwidth and the deletion of old rules and meters, but no new rule and no restoration. After a move, the meter rises above the old path's booking only then. A resize that changes only the meter of an older rule does not wait.

| Switch | The owner waits for |
|---|---|
| With `flow_cache_lag_ms` in the [inventory](../docs/topology-files.md#limits-and-risk-groups) | That time. Set it for hardware offload, and for derivatives of Open vSwitch, where the evidence is untested |
| Other Open vSwitch | Evidence of a complete revalidation, however long it takes: two round trips and two to three rounds, each about 3 µs per cached flow and at least 5 ms |
| The same, while it refuses the sentinels or has no entry for one | 3 s |
| Any other | `flow_cache_lag_ms` of [config.json](../docs/configuration.md#configjson), 400 by default. Use 0 only for switches that apply a rule before their barrier reply |

Lowering a lag shortens no wait that has begun.

The evidence comes from *sentinels*, rules that no packet matches. Open vSwitch expires rules only after a round, so a sentinel that is overwritten with an idle timeout below its age reports the end of the next one.
The second such expiry after a change ends a round that began after it, and covers all changes before it. This behavior is undocumented; CI tests it with packets on both datapaths.
A report that is missing for 2 s is requested again and confirms nothing; the third in a row is logged.

Each round consumes one sentinel. Its replacement goes with the next change or probe, and is usable after 1 s. A switch starts with 8, which give four confirmations per second, and gets up to 256 as its rate demands.
A write can therefore take up to 1 s longer right after the switch has restarted, and about 300 ms longer in the first second of a burst.
A switch with a limit holds only its [booking](booked-entries.md#bookings): 1/64 of `max_rules`, from 9 to 257 entries, or 9 with a learned limit.
