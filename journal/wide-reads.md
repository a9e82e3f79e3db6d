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
