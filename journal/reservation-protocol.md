# Refusals, retries and the meaning of INSTALLED

These options were weighed by reasoning from `wan.json` (commit 48 ms, longest one-way trip 33 ms).
Only the chosen ones were built.

## Refusals

A refusal must be as new as the request, and a delayed first attempt must not book what its retry was
refused. Over HTTP a controller cannot tell a retry from a first attempt.

| Option | Verdict |
|---|---|
| A quorum read, then search again | No tombstone, so the delayed attempt can still book. |
| Log a tombstone, then search again | Two searches, and the second reads bookings of mixed ages. |
| Copy the bookings at the tombstone and search the copy | Exact, but 1 MB of garbage per batch with a refusal. |
| Log the refusal with the full links that prove it | Chosen. One search and one commit, exact at its log position. |

If one of those links was freed meanwhile, the entry has served as a barrier, and the next refusal needs no
proof. Without that rule a large cut on busy links could fail its check for ever.

## Tombstones and lagging replicas

A first version of the rule rejected every attempt older than a tombstone. That refuses a client that
releases an id on one controller and at once reserves it on another, which has not applied the release.
A controller now moves the attempt past the tombstone if the request is under 1 s old and its caller still
waits. It does not do so just after a pause of its own, when the request may have been unread in its socket.

Tombstones for successful resizes were dropped: N concurrent resizes of one id would take N rounds.

## INSTALLED

| Option | Worst-region latency |
|---|---|
| Reply when the retirement is logged | 48 + 33 + 48 = 129 ms, above the 120 ms target |
| Reply on a direct notice from the ingress owner | 48 + 33 + 33 = 114 ms; chosen when the retirement frees nothing |

A read elsewhere could then show `COMMITTED` after the write said `INSTALLED`. Instead of a query protocol,
a read of an unsettled record waits for the logged retirement: up to 2 s, or 250 ms in a listing
([the audit](promise-audit.md) showed that 250 ms does not cover a failover).

The notice was built, and removed after the audit: when a partition hid both controllers that knew it, reads said
`COMMITTED` after `INSTALLED` even with a 2 s wait ([promise-audit.md](promise-audit.md)). Every reply now waits for the
logged retirement, and no read waits. The commit before "Reply INSTALLED only on the logged retirement" has the notice.
It later returned with supersession; see [direct-notices.md](direct-notices.md).

Releases and shrinks always had to wait for the retirement. Otherwise a client that releases and then reserves the same
capacity is refused, or gets a longer path, because of its own lingering booking.

## Resize in place

The starting design gave every version new labels. A resize that fits its path needs only a meter change:
1 command instead of about 17. The path stays booked at the larger rate until the meter is confirmed.

## Finding broken reservations

An index from link to reservations costs a hash update per hop on all 48 replicas for every write. A scan of
1/48 of the slots costs about 2 ms, and only when a link with a booking fails. The first version looked for such
links with a pass over all 120,000 whenever the view changed; in a profile of an overloaded cluster that pass was
6% of a controller's CPU. The view now keeps a ring of the links that failed.

## Inventory changes

One log entry with the whole topology would block the log thread for its string lookups. The receiving
controller computes an index-based difference off that thread, and proposes it in chunks of 256 KiB, of which
the last applies all of them against a base revision.
