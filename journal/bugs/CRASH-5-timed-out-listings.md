# CRASH-5: listings that timed out kept their pages

**Found by** an independent model tester of load and limits.

**How it showed.** While a pinned write quorum was unmet, each refused listing kept 4 MB, until a majority had exited.

**Cause.** The timeout failed the reply, but the action with its page stayed among the log's visibility waiters, and counted
toward the 50,000 held replies.

**Fix.** `HeldReplies` removes an action when its reply completes. Reads of reservations, links and owners, backups and the full state
of a watch use it. The log keeps one small waiter per index.

**Remaining.** Writes and inventory changes still leave their waiters until the index is visible. Only their number is bounded.

**Test.** `ListingMemoryTest.listingsThatTimeOutNoLongerWaitForTheWriteQuorum`.

**Cost.** A map entry for each read that has to wait.
