# LOSS-13: older controllers ignore guards

**Found by** an independent model tester of the clients. Against 0.1.0, `--dry-run` changed the inventory, because protobuf drops unknown fields.

**Fix.** The client sends a write or a dry run only after that controller has issued a [fence](LOSS-4-abandoned-writes.md), which releases before 0.3.0 cannot.

**Test.** `WriteGuardTest.dryRunIsNotSentToAReleaseThatWouldApplyIt`, which fails if the client sends the write without a fence. The reproduction passes against 0.1.0.

**Cost.** This client cannot write to 0.1.0 or 0.2.0.
