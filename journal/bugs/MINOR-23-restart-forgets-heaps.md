# MINOR-23: a restart forgets the heap of a member that is down

**Found by** an independent model tester of request histories.

**How it showed.** A member with 256 MiB was down, and the two others restarted together. They then accepted 60,000 reservations instead of about 30,900.

**Cause.** `MemberHeaps` kept the sizes only in memory.

**Fix.** Each controller stores them in `heaps.json` in its data directory.

**The first fix caused a regression,** which an independent model tester of it found: stored sizes had no order, so an outdated one refused reserves with `NO_CAPACITY`, and spread to a restarted peer.
Each size now has a version that only its controller raises, and a report has all sizes. `newerSizeOfAMemberThatIsDownReplacesAStoredOne` fails without that.

**Test.** `MemberHeapsTest.heapOfAMemberThatIsDownOutlivesARestartOfAllOthers`.

**Cost.** One small synced file, written when a size changes.
