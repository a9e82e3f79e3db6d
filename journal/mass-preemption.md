# Mass preemption

**Problem.** 4,000 restorations that each needed one victim on a link with 40,000 reservations ran at 20 a second ([OUTAGE-721](bugs/OUTAGE-721-mass-preemption-is-slow.md)). Each selection read and sorted the whole link, for 50 ms.
A winner that needed more than 1,024 victims paid the same at each retry, and stayed `DOWN` (OUTAGE-720, OUTAGE-722).

## Selection

| Option | Verdict |
|---|---|
| An index by link, priority and bandwidth in the replicated state | Rejected. Every replica would pay a tree update per hop for every write, and most clusters never preempt |
| One selection for a batch of winners | Rejected. It only divides the cost by the batch size, and winners arrive as their searches end |
| Stop reading at the first sufficient victim | Rejected. It needs all records to know the lowest priority and the retiring bandwidth, and to refuse |
| An index on the leader, built for a link at its first preemption and updated with each change | Chosen. Without preemptions it costs one null test per change |

The options that lost were reasoned about, not built.

`VictimIndex` keeps, per link, the sums by priority and the sorted keys of the records that can confirm. The sums alone decide whether victims suffice, so a refusal reads no record. The choice of victims is the same as before.
Whether a record can confirm depends on its switches. A link remembers the answer for each, checks them at every selection, and is read again if one has changed. So a selection still costs a lookup per source on the link.
The index is dropped every 10 s, and holds at most two entries per record, or 262,144.

## No limit of victims

The limit bounded the time of one task on the admission thread. Now all victims are selected at once, which keeps the set minimal, and decided 1,024 per poll while replication keeps up.
Other winners wait meanwhile, because their selections would count the same victims. The alternative, to mark victims as claimed in the index, lets them proceed but adds a second kind of retiring bandwidth.
A victim that was released in between is skipped.

## The pipeline

| Stall | Change |
|---|---|
| A search expired after 50 ms in the leader's queue, and its winner was marked `DOWN` | The timeout of a restoration's preemptive search starts when it runs |
| Beyond 4,096 holds, a winner was marked `DOWN` | It waits for a hold |
| A hold's timeout restarted only if the free bandwidth rose, which the earlier winners took at once | Their admission restarts it too |
| Between a victim's confirmation and the next poll, origins saw its bandwidth as free, and proposed paths that the leader refused | Holds are visited right after confirmations, so both decisions are usually in one block |
| Eight searches at a time, each with two hand-offs between threads, allowed 540 winners a second on a busy host | Each of the eight tasks runs up to 32 searches, or 2 ms |
| A victim returned to bandwidth that another winner awaited, which then waited for its timeout | [OUTAGE-785](bugs/OUTAGE-785-victim-returns-to-held-bandwidth.md) |

## Measurements

4,000 restorations onto a link with 40,000. Three controllers and the emulator share three cores, and the preemption code is cold: the leader's compiler threads take twice the time of its admission thread. One run each, except the last.

| Build | All restored after |
|---|---|
| 0.4.0, as the tester measured it | 1,000 to 1,200 after 61 s |
| The index, and the first three changes of the pipeline | 8.2 s |
| With the visit after confirmations, and the new scheduler of restoration | 8.8 s |
| With batches of searches | 3,947 after 5.2 s, and the rest after 11.1 s |
| With the fix of OUTAGE-785 | 4.2, 4.0 and 4.6 s |
| Enough free bandwidth, so no preemption | 1.4 s |

The visit after confirmations was a wrong guess about the bottleneck: a profile showed refused proposals, but removing them gained no time. It stays, since it spares the origins those searches.
The constant rate of 540 a second pointed to the window of searches. The price of the batches is that writes elsewhere took up to 1.7 s instead of 0.6 s, for half as long.

**Not measured:** a large network. There, the search for one victim's detour can visit 32,768 switches on the admission thread, which may then bound the rate.
