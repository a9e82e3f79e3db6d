# INSTALLED after one commit

## Problem

A reply said `INSTALLED` only after the log held the ingress owner's confirmation, which is a second commit. On 8 controllers with `wan.json`, a commit took
48 ms at p50 and an installation 95 ms. A direct notice from the ingress owner had been [built and removed](reservation-protocol.md) before: when a
partition hid both controllers that knew of it, a read said `COMMITTED` after the write had said `INSTALLED`.

## Options

| Option | Verdict |
|---|---|
| Two commits | No read waits. It is the baseline below. |
| A notice; a read waits, and after a timeout shows the log's state | Unsafe (`NAIVE_TIMEOUT_ENDS_WAIT` in `model/notices.pml`). This was the first version. |
| After the timeout, a decision withdraws the permission for a notice | Unsafe: the notice may already have been answered (`NAIVE_SUPERSESSION_KEEPS_REVISION`). |
| After the timeout, a decision creates an equivalent revision that no notice may answer | Chosen. (revision + 1, `COMMITTED`) is true whatever the writer was told. |

To build the baseline, make the origin send `notify_origin = false`. No record then has a notice, and nothing waits.

## Measurements

The whole-controller simulator in virtual time, with its delays replaced by those of `wan.json`: 8 controllers in 8 regions, 64 switches whose paths cross
random regions, 3,000 reservations, 500 writes/s. It charges no CPU time. Cells are p50 / p99 in ms, with the range over three seeds.

| Call | Two commits | Notices |
|---|---|---|
| Write, until `COMMITTED` | 46-47 / 51-52 | 46-47 / 51-52 |
| Reserve, until `INSTALLED` | 98-100 / 121-122 | 68-71 / 107-113 |
| Release, until confirmed | 91-92 / 102-103 | 58-59 / 91-92 |
| Read of a random reservation | 27 / 41 | 23-27 / 41 |
| Read just after the reply to its write | 23-27 / 41 | 31 / 52 |
| Page of 1,000 reservations | 32-33 / 49 | 82-85 / 114-117 |
| Read of all links | 33 / 49 | 79 / 98 |

Real processes: 8 controllers with `wan.json`, 800 switches, 800 requests/s, alternately. The 32-core machine had a load average of 48 to 92, so there are only
two pairs, and their p99 (165 to 300 ms for installations) shows the machine. Cells are the p50 of each run.

| Call | Two commits | Notices |
|---|---|---|
| Write, until `COMMITTED` | 54, 66 | 63, 62 |
| Write, until `INSTALLED` | 107, 127 | 85, 84 |
| Read of a random reservation | 34, 42 | 41, 40 |
| Links of one switch | 53, 63 | 66, 66 |
| Page of 1,000 reservations | 82, 104 | 177, 159 |
| Page of all links | 53, 71 | 135, 134 |

Notices are the default. They take 30 ms from the median of the main job, and add 50 ms to each page of a listing while writes are running.
The p99 gains only 9 to 14 ms: the slowest writes have a distant origin, hop and ingress, and the notice crosses the continent once more.

With the readers' wait removed, `check` found 19 regressions of (revision, state) in 20,965 replies of a local cluster.

## What the first rules missed

- **A page cannot wait like a point read.** If it waits and then shows the current state, it can show one reservation as `COMMITTED` beside a write that began after
  that reservation's `INSTALLED` reply. It therefore shows its first snapshot, or is read exactly at its supersession.
- **A later write must not clear the notice.** Only the confirmation of the newest revision lowers a booking, so a resize hides an unconfirmed shrink.
- **A client's own release lengthened its next path**, since the origin still booked the bandwidth. Waiting would delay most requests of a busy origin. The first
  search of a request instead counts the bandwidth that this controller's replies have reported as free, and the leader checks the path as always.
- **An origin may not prove a refusal from links that have retiring bandwidth.** Only the leader can defer it.

## Wrong guesses

Both showed at the reference size with 60,000 writes/s, and not on one machine. The fixes were not timed by themselves.

- I expected a scan of the records with a notice to be cheap. A link read decoded them and looked up its switch by name for every hop, which took 22% of a
  follower's state thread. A scan that decoded nothing was still too slow, so it now uses an index by link ([admission-thread.md](admission-thread.md)).
- A record does not say which revision was its shrink, so I counted every unconfirmed shrink as older than the request. A busy link always has one, and
  refusals there waited for the whole timeout. Admission now remembers the scan that first found each record.

## Model

`model/notices.pml` passes with 88,010 states for a point read, 134,707 for a page and 255,984 for a link read. With three writes, the point read has
2.5 million states and passes too; that bound is not in the tests.

## The switch thread

A profile of the switch thread at 6,000 requests/s, before decisions, was flat (350 samples). Socket writes were the largest item at 10%, and no method of
the rule tables exceeded 3%. I left it unchanged.
