# MINOR-942: a tenant with a long name keeps fewer than 25,000 events

**Found by** an independent model tester of the clients and tools. It is a remainder of LOSS-690.

**How it showed.** A tenant with a name of 19 characters kept 22,900 writes of protected paths with UUIDs, and `default` kept 31,900.

**Cause.** Each event stored the tenant twice, on its own and as the prefix of the id, and 3 MiB allow 125 bytes per event.

**Fix** (version 5). An event in a tenant's ring stores neither, since the ring has the name. One bit of the id's length says whether the prefix is omitted. Storing the name once was rejected on paper: 32 characters leave 23,900 events.

**Test.** `EventHistoryTest.longestTenantNameCostsNoEvents`, which kept 18,302 events without the fix.

**Cost.** One comparison and one copy of the id per event, without allocation; not timed.
