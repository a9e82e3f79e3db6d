# OUTAGE-28: the periodic listing stalls a switch

**Found by** an independent model tester of real switches. The listing of 10,000 rules on a link of 4 Mbit/s made a healthy switch stale for seconds. A large foreign table failed its BFD.

**Cause.** One request listed all tables and cookies, and probe replies queued behind its reply.

**Fix.** `RuleAudit` lists table 0 only, in pages of about 256 rules that the low bits of the cookie select. It omits more than 256 foreign rules unless their count has changed.
`MeterAudit` reads more than 1,024 meters singly, spread over its period.

**Test.** `TableRepairTest.largeTablesAreAuditedInShortReplies`.

**Cost.** One request per page, and one per meter and 10 s on a large switch. Among more than 256 foreign rules, a replacement that keeps their count is not noticed.

**Not changed.** A takeover or repair lists all tables at once, and a changed count lists all foreign rules that share a cookie at once. Both can still make a large switch stale.
