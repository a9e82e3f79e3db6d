# LOSS-690: one tenant's edits erase all history

**Found by** independent model testers of the API, of the limits and of an operator's daily work.

**How it showed.** After 1,500 edits of a long description, another tenant's history was empty. 460 changes of a tenant's endpoints erased all operators' events, and each showed equal old and new values. Protected reservations with UUIDs as ids kept 21,000 events instead of 25,000.

**Cause.** All tenants shared one ring per class, limited to 2 MiB. A changed list stored the first 1,100 characters of both versions.

**Fix** (version 5). Each tenant has its own ring of writes and of restorations (`TenantRings`). They share the limit, and only the largest ring loses events, so a tenant within an equal share loses none. `discarded_until` is now that of the tenant's own rings.
A page is an eighth of its ring, from 256 bytes to 62 KiB, so 5,000 tenants do not need 5,000 full pages. A long list stores only the elements that differ. The least limit of both classes stays 2 MiB, and rises to 3 MiB, or 125 bytes for each of 25,000 events, while the rings hold fewer than 32,768 events each.

| Option | Verdict |
|---|---|
| One ring, from whose oldest page only the largest tenant's events are removed | Rejected on paper: a quiet tenant leaves one tiny page per event, and merging pages means encoding each event again |
| A fixed limit per tenant | Rejected on paper: 5,000 times 2 MiB, or far less than promised for a single tenant |
| Keep 25,000 events whatever their size | Rejected on paper: edits of descriptions need 55 MB, which a heap of 256 MiB lacks |
| Let the events of version 4 compete like a tenant | They would never age, and would halve a single tenant's history. They go first, in order, as they did before |

**Tests.** `EventHistoryTest.busyTenantsDisplaceOnlyTheirOwnEventsAlsoAfterASnapshot`, `writesWithLongIdsAreKeptAsPromised`, `changeOfALongListStoresOnlyItsDifference` and `eventsOfVersion4AreKeptUntilNewOnesDisplaceThem`.

**Cost.** 4 MiB of the state's limit below 20,000 reservations, and one lookup in a sorted map per event. Each ring's open page has up to about 1 KiB that the limit does not count.
A tenant's query now scans only its own rings.
