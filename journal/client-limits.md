# Limits on API clients

## Problem

On a local cluster of release 0.1.0, one client could stop the service for all others:

| Client | Effect on another client |
|---|---|
| 2,000 idle connections, with `ulimit -n 1400` | All descriptors were in use, and `/v1/status` timed out |
| 400 unread pages of 10,000 reservations | Each page that was built stayed in memory, since its permit was returned before it was written |
| 3,000 concurrent reserves across the full link between two grids of 2,500 switches, with one search thread | All 8 one-hop reserves got `OVERLOADED` |

## What a client is

An IP address alone merges all programs behind a proxy, and a connection alone rewards opening many. Resources are
divided first among pairs of address and token, then among their connections. Programs on one host with one token cannot
be told apart, so each mechanism also looks at behavior: idle connections, stalled replies and long searches yield first.

## Options

**Connections.** A cap per address would refuse a busy load balancer, and a total cap lets idle connections exclude new
ones. Evicting the least recently used connection of the largest address has neither fault. All three ports use it. With
2,000 idle connections on each port, at most 1,139 of 1,400 descriptors were in use. The acceptor thread can outrun the
evictions, so the library's own cap stays at twice the limit; it reset one of six status requests, during the burst.

**Large replies.** Holding the old 32 permits until the write ends would bound memory, but 32 unread pages would then
refuse everyone. A reply now reserves its estimated size, and stalled readers are disconnected only while others wait
and stalled replies hold a quarter of the memory. Without the second condition, one busy client disconnected every paused reader.
With FIFO order, a reader on the address of the 400 stalled connections still got `OVERLOADED` after 3 s. Memory that an
eviction frees therefore goes to the newest connection; the reader then waited 0.8 to 1.8 s on a heap of 256 MiB.

**Uploads.** The first version charged request bodies through `peekData`. Armeria fuses that operator with aggregation,
so it ran only once a body was complete, and 40 unfinished uploads exhausted the heap. The first guess, that closed
HTTP/1 connections keep their bodies for another second, was not the cause. Call streams were exempt at first, and unfinished
messages of 1 MB then exhausted direct memory; their data is now charged until its message is complete.

**Watch messages.** Charging the encoded bytes was not enough. Armeria retains the first message of a stream as objects, and 64 watchers
with 2,000 reservations each exhausted a heap of 168 MiB on a loaded machine. A message now has one change per 2 MiB of heap, up to 2,000.
The largest heap after a full collection fell from 149 to 48 MiB.

**Searches.** Round-robin among clients does not help against many connections, and the waiting calls still hold all write
permits. A search now begins with a budget of 512 settled switches. One that exceeds it starts again in a second pool, and
returns its permit while it is there. With a load average of 61 on 32 cores, 24 of 24 one-hop reserves succeeded, in 17
to 569 ms, against one connection or 200.

**Vanished watchers.** Armeria pings only idle connections, and a watch's heartbeats keep its connection busy.
`TCP_USER_TIMEOUT` would miss a frozen process or a host behind a TCP proxy, so the controller pings when it has *read*
nothing for 2 s.

## Cost

A unary `GetReservation` took 50.6, 48.7, 46.9 and 48.5 us of controller CPU, against 45.7, 42.9, 41.2 and 43.6 in release
0.1.0, in alternating runs. The builds differ in other changes too, but accounting is the likely cause: a unary request
is now streamed, so that it is charged and authorized before it is buffered. `MultiplexCalls` pays this once per stream.

## As built at commit 9f978fd3

### Shared resources

Each controller divides its resources among *sources*, which are pairs of an IP address and a token, and then among the
connections of each source. Programs that share a host or a proxy are best isolated with a token each. Connections and
the memory of ordinary calls are divided by IP address alone.

| Resource | Limit per controller | Past the limit |
|---|---|---|
| API connections | The least of 16,384, about a quarter of `ulimit -n`, and 8 per MiB of heap | The new connection is accepted. The address with the most connections loses its least recently used one, an idle one first |
| Large replies: pages, the inventory, backups, and topology or load without `switch` | An eighth of the heap, at most 256 MiB, until they are written. One connection gets four fifths | The call waits up to 3 s, then gets `OVERLOADED`. A reply is stalled if its connection has read less than 64 KiB in 1 s. While calls wait and stalled replies hold a quarter of the limit, their connections are closed. While an address that holds nothing waits, the address with the most replies in transit for 1 s loses the connection of its newest one, but never that of its oldest |
| All other unfinished requests and unread replies, streams included | An eighth of the heap, at most 512 MiB. A call counts as 6 KiB plus its data (at least 64 bytes per received chunk, and 128 more while it waits), a multiplexed one as 1 KiB, a waiting batch as 128 bytes (8 KiB if compressed), and an unsent frame as 256 bytes | A connection that holds half gets `OVERLOADED`. At the total, the address that holds the most loses its largest connection |
| Watches | 128 each of reservations, owners and topology. A connection gets 64 and a source 113, or fewer while others watch | `OVERLOADED` |
| A watch or backup that is not read | 60 s without an HTTP/2 window update that frees a message. The Java client sends one per 16 to 128 KiB; other gRPC clients may need a smaller window for a slow consumer | `OVERLOADED`; a watch can resume |
| Replaced records that watchers have yet to read as full state | A sixteenth of the heap | The oldest of these watches gets `OVERLOADED`, unless it is the only one |
| A watcher that answers no HTTP/2 ping | 10 s | The connection is closed |
| Path search | A long search, one that visits over 512 switches, may wait 2 s and run 2 s. A connection may have 4,096 waiting | `OVERLOADED`. Long searches have their own threads, so they do not delay short ones |

Connections that arrive faster than old ones can be closed are reset once there are twice the limit. The peer and
OpenFlow ports close their oldest unidentified connections in the same way, but never that of a member or of a switch in
the inventory. Switches may use all of `ulimit -n` but a sixteenth and about 1,000. Beyond that, the controller refuses them, is not ready, and says so in its log and status. Its status still has `serving`, so the Java client keeps using it.

### Limits

| Limit, per controller | Value | Beyond it |
|---|---|---|
| Switches in a load read | 5,000 | `INVALID_ARGUMENT`. Set `page_size`, and pass each `next_page_token` as `page_token`; each page has its own age. `netquorum load` and the Java client's `forEachLoadPage` do so |
| Reads in progress | 1,024 | `OVERLOADED` |
| Reads that wait for a late switch | 512 | no wait |
| Links that topology reads of over 1,024 links copy per 16 ms | 1,048,576 | the read is deferred, also beyond the 1.5 s |
| Watches | 128, [divided among clients](#shared-resources) | `OVERLOADED` |
| Long polls | 2,048, divided likewise | `OVERLOADED` |
| Links in a watch message | 20,000 | the next message follows at once |
| Characters in `session_token` | 16,384 | `INVALID_ARGUMENT` |
