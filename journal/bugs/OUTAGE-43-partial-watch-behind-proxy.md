# OUTAGE-43: a partial watch behind a proxy stays on a partitioned controller (rest of OUTAGE-37)

**Found by** an independent model tester of the earlier fix.

**Cause.** The client replaces the connection for new calls, but moves a watch only to another URL or address.

**Fix.** A watch resumes when a probe finds a later connection of its endpoint ready. Moving at each replacement was rejected: it would reset a partial watch of a minority every 2 s.

**Test.** `ClientProgressTest.partialWatchBehindAProxyMovesOnceAnotherConnectionIsReady` fails without the fix. The original script passes.

**Remainder.** An independent model tester of this fix found that an HTTP/2 proxy sends the probes to a ready controller, so no connection is replaced.
A ready probe now also resumes a watch whose `inventory_age_ms` exceeds 5 s: `ClientProgressTest.partialWatchWithAnOldInventoryResumesIfItsUrlIsReady`.

**Cost.** The client cannot tell a proxy from a controller, so a watch also resumes once if its only controller recovers after 2 s or more.
