# CRASH-631: growing descriptions exhaust the heap

**Found by** an independent model tester of the limits.

**How it showed.** The descriptions of 30,000 reservations grew by 40 bytes per edit. Near 800 bytes, a leader with 768 MiB exited with `OutOfMemoryError`, within the state's limit.

**Cause.** `RecordPages` reused a free cell only for a record of its length, and never freed a page. Each length kept its peak, whereas `StateSize` counts live records.

**Fix.** Once the free cells amount to half of the live ones, each change moves 32 slots to new pages, and the old pages are dropped at the end. The pages hold at most 1.5 times the live cells, and 2.5 times during a compaction.
With the rounding of cells and the leader's two states that is 5.6 bytes per byte of a description, for which `StateSize` counts 8.

Counting the free cells toward the limit would have refused ordinary edits for good. Pages of one length that are freed when empty do not help either, since one record keeps a page.

**Tests.** `RecordPagesTest.growingRecordsLeaveNoPagesOfTheirEarlierLengths`, `copiesOfBothKindsKeepTheirRecordsAcrossCompactions` and `StateSizeTest`.

**Cost.** A steady load starts no compaction. One compaction copies each record once, after changes have freed half as many bytes. It was not timed.

## Other places

- **Growing exclusions and paths** use the same cells, and have the same fix.
- **Arrays by slot** keep their peak too, but need some tens of bytes per slot, against 1,300 in the estimate. The watch buffer replaces its cells and has a limit in bytes.
- **`ReservationReader.estimateJsonBytes` omitted exclusions.** It now counts them. The run with 60 concurrent listings was not repeated.
- **Further legs counted only by their hops.** The reverse direction now counts like a record, and a standby leg as 700 bytes. Both also count toward the tables of their ingress.

The table gives the growth of the live heap per reservation, with a match and two hops. One controller was the leader and owned all 82 switches, and each row added 20,000 reservations. The figures include the doubling of hash tables, which inflates the two-way row by about 600 bytes.

| Kind | Measured bytes | Old estimate | New estimate |
|---|---|---|---|
| One-way | 1,870 | 2,300 | 2,300 |
| Protected | 3,137 | 3,200 | 3,900 |
| Two-way | 4,369 | 3,200 | 4,900 |
| Two-way and protected | 4,912 | 4,300 | 7,500 |

A first measurement with three controllers gave up to 10,000 bytes. The full collections of the measurement itself had caused elections and takeovers, so it was discarded. A heap was not filled to the new limit with such reservations.
