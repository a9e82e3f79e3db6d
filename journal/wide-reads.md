# Wide view replies and their age

**Problem.** A reply was built as protobuf messages, labeled, and then encoded on the API's event loop. A gRPC label
therefore left out the wait for that loop and the encoding. HTTP added its conversion to the label, which was honest and
too slow: 2 of 3 reads of 120,000 links were refused on a healthy cluster.

**Choice.** `ViewReply` passes the links from the snapshot straight to a protobuf or JSON encoder, and the transport asks
for the age after it has copied everything else. No message is built per link and nothing is cached per scope.

The figures are from one process with the real API server, 120,000 links with random targets, a snapshot of age 0, and a
Python client. Each is the median of 15 calls in milliseconds, for three runs that alternate with the old code. The machine
was heavily loaded by other work. The age is what producing the reply adds to a label.

| Encoder | HTTP call | HTTP age | gRPC call | gRPC age |
|---|---|---|---|---|
| Messages, as before | 193, 170, 243 | 172, 143, 214 | 90, 122, 116 | 15, 21, 21, too low |
| Direct, ids as `String` | 92, 87, 125 | 63, 64, 99 | 95, 72, 74 | 80, 62, 58 |
| The same with `getBytes`, and JSON from a `StringBuilder` with ids escaped once | 122, 140, 129 | 105, 117, 112 | 78, 72, 85 | 67, 55, 71 |
| **Direct, all ids in one UTF-8 array** | 59, 95, 110 | 32, 64, 71 | 49, 41, 43 | 26, 23, 27 |

The first HTTP call of a process was refused in all three runs of the old code, and had an age of 193 to 362 ms with the new.

On a real cluster of 3 controllers, with 3,000 switches and 120,000 links, three alternating runs of 20 HTTP reads gave 20, 11
and 7 refusals before, and 1, 0 and 0 after. Accepted reads took 173 and 237 ms before, and 105, 101 and 51 ms after.

The third row was a wrong guess. A safepoint-biased profile blamed string encoding; the time was really in the cache misses
from switch index to `Switch` to `String` to its bytes. `EncodedIds` takes 0.7 MB at the reference size.

Keeping the encoded text of each link would save more, but costs 15 MB per scope and does nothing for the first call or for
load. Implementing gRPC's `Drainable` would save a copy, but Armeria does not use it for a custom marshaller.

## Bursts of wide reads

**Problem.** Reads that wait for a late switch, a quorum round or a session token become ready together. In `WideReadTest`, 500 reads of the whole network ran in one
task of the switch thread. One takes about 0.4 ms for 30,000 switches and as many links, so that is 200 ms without an echo or a feed.

| Option | Result |
|---|---|
| Limit the releases of `FreshnessGate` | Leaves the other two waits; a quorum round released 499 |
| Share one snapshot among reads of a scope | Not built. It needs a proof that no report, watermark or owner changed between them |
| **A budget of 2^20 links per tick where the links are copied** | Chosen. That is 9 reads of 120,000 links, so 512 take about 1 s, far less than their encoding. A deferred read checks its token again |

A region read also waited for the far ends of its border links, although it tolerates their staleness: 1,484 ms in the simulation, and now 1 ms.
Such an end still counts in the age until it is stale at 475 ms, so that reply has only 25 ms for its encoding, as a partial one does.

Visiting the switches once instead of twice gained nothing measurable: 491, 542 and 353 us per read before, and 409, 431 and 439 after, alternating on shared cores.

## Large replies over HTTP/1.1 with TLS

To avoid a copy after the age label, the JSON chunks went to Armeria as one composite buffer. Above one TLS record, such a reply arrived without a body over HTTP/1.1,
which [the audit](promise-audit.md) found. The reply is now two arrays: all other fields, copied first, and then `age_ms`. `LargeViewReplyTest` failed before that change.

## The load of a region

**Problem.** With 30,000 switches and 8 controllers, load reads of a region (3,750 switches, one owner) took seconds or got `STALE_VIEW` on an idle cluster.
All figures are from 16 shared cores, of which the idle cluster takes about 11. Times are in milliseconds.

**Roofline.** An idle owner's switch thread is 73 to 80% busy with at most 31,000 echoes/s, so a round trip costs it at least 25 us; its profile is mostly `send` and `recv`.
One reading of the region is then about 95 ms of that thread. A first read needs two, and the reply, which took 24 to 50 ms at best: about 230 ms. Later reads need only the reply.
The emulators' threads were at 45%, and collection pauses under 26 ms.

**Causes.**

1. Polls every 160 ms need 60% of the thread, on top of the echoes.
2. The poll period was 10 ticks, and a tick is scheduled 16 ms after the previous one has run. On the saturated thread, readings were 505 to 745 ms apart.
3. A read asked no owner for a switch whose topology report was stale, and was refused in 9 ms, where a topology read waits.
4. The local replica's ages were subtracted from the time of the request, so its wait counted twice. The new test found that: a label of 252 ms for a first read.

**Each option alone.** One cluster with 200,000 reservations, and options toggled at run time; one run of 25 consecutive HTTP reads each, and 5 of other regions.
Statistics replies vouch in all rows. The new-york controller owned 4,621 switches at the start.

| Option | Median / maximum | Refused | Between readings | First read, median |
|---|---|---|---|---|
| None | 713 / 2,347 | 0 | 505 to 745 | 573 |
| A: probes of a polled switch request statistics | 103 / 122 | 0 | 126 to 155 | polling had not stopped |
| B: period in elapsed time | 127 / 332 | 0 | 179 to 228 | polling had not stopped |
| C: at most 512 polls per tick | | 25 | 453 to 622 | all refused |
| **A and B** | 65 / 290 | 0 | 146 to 160 | 314 |
| A, B and C, just after the start and at the end | 81 / 236, 80 / 130 | 1, 0 | 152 to 235 | 447, 369 |

C was a wrong guess: the burst of 3,750 requests looked harmful, but a limit per tick depends on the tick rate as the old period did. The 3 s until polling stops
were also ticks, which explains the two missing cells; they are now elapsed time.

With `bench --rate 2000`, 10 of 16 reads were refused with no option, 8 with B, 7 and 3 with A and B, and 7 with all three. That led to cause 3.
The fixes of 3 and 4 were not timed alone; `LoadViewTest` covers them.

**Result.** A, B and those two fixes against the old build, alternating, each run in a new cluster. Cells are median / slowest accepted, with refusals in parentheses.
The `bench` rows have 5,000 reservations, 15 s of warm-up and 20 s at 2,000 requests/s, with an open-loop region read every 500 ms.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|---|---|---|---|---|---|
| 20 gRPC reads, the first one cold | 585 / 1,695 (1) | 120 / 1,133 | 505 / 1,951 (2) | 105 / 855 | 68 / 632 | 115 / 689 |
| 20 HTTP reads | 616 / 1,358 (3) | 133 / 353 | 490 / 1,334 | 116 / 345 | 104 / 412 | 97 / 248 |
| 3 CLI reads | 1,509 / 1,547 | 1,126 / 1,291 | 1,671 / 2,203 | 1,027 / 1,121 | 1,082 / 1,216 | 1,101 / 1,209 |
| First HTTP reads of 6 regions, 1 s apart | 1,598 / 2,603 | 644 / 802 | 884 / 1,552 | 539 / 662 | 782 / 1,493 | 512 / 616 |
| `bench`: 40 HTTP reads | (40) | refused / 6,467 (32) | refused / 3,358 (34) | 113 / 546 | 700 / 1,813 (13) | 182 / 781 |
| `bench`: writes/s | 1,443 | 1,507 | 1,599 | 1,757 | 1,662 | 1,765 |
| `bench`: `OVERLOADED` | 969 | 2,561 | 0 | 0 | 0 | 0 |
| `bench`: install, p50 / p99 | 471 / 7,901 | 436 / 6,713 | 338 / 3,680 | 85 / 311 | 117 / 728 | 111 / 496 |
| `bench`: view age, p50 / p99 | 355 / 453 | 350 / 446 | 335 / 434 | 281 / 400 | 288 / 408 | 283 / 408 |

The machine's other load varied, so the write figures show no harm rather than a gain. In the first pair the cluster was overloaded with either build.
In the third, the old build alternated between about 50 and 350 ms, and had the lower gRPC median.

One more run of the new build alone, with 211,890 reservations, had no refusal: 63 / 421 for 40 gRPC reads, 54 / 192 for 40 HTTP reads, and 784 / 925 for 3 CLI reads.
After pauses of 4 s, HTTP reads took 284 to 297 and CLI reads 1,047. The first reproduction, on the old build and the same data directory, had 160 / 636 for 15 gRPC reads and 331 / 634 (1) for 70 HTTP reads.

**Cost.** While a switch is polled, its topology age includes its time to answer a statistics request, up to 120 ms more than with an echo.

**Left.** A first read takes over twice the roofline in a new process. A remote replica's wait still counts twice if the reader sends it nothing meanwhile, which costs an attempt.

## As built at commit 9f978fd3

### Scopes

| Request | Covers | Fails with `STALE_VIEW` if |
|---|---|---|
| `switch` and `port` | One link | it is stale |
| `switch` | The links of that switch | any is stale |
| `region` | The links with an end in that region | any is stale at an end inside the region. A link whose *outside* end is stale is left out, and that switch is listed, so the majority side of a partition can read its own regions. |
| none | All links | any is stale |

Every scope also fails if no quorum has verified the inventory within 500 ms. With `partial=true`, stale parts are listed instead. A controller refuses all reads between its start
and its first catch-up with the log, because its inventory may be incomplete. An unknown switch, port or region gets `NOT_FOUND`
only after a quorum has verified the inventory, and `STALE_VIEW` if none does so within 500 ms. `NOT_FOUND` has a `session_token` too, in the HTTP body or in the
gRPC trailer `netquorum-session-token`, so that a session does not see a removed link again.

A topology read without `partial` waits while a switch of its scope is older than 400 ms and that switch's owner is alive, so a short
pause causes no refusal. The limit rises to 475 ms during the wait, which lasts at most 1.5 s. Reads do not wait for a failed or
partitioned owner, or for a switch outside the requested region. Watches never wait for a late switch. Reads and watches without `partial` also wait
while the inventory is older than 400 ms, unless a verification has timed out.
After the removal of a switch, all reads and watches wait until the write quorums of both the reservation and the ownership class have it, for at most 0.7 s. The next removal of a switch starts up to 150 ms after that.
