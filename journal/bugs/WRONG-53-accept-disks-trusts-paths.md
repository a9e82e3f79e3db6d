# WRONG-53: `accept-disks` trusts earlier confirmations

**Found by** a model, by reading, and on real processes by an independent model tester of the operator tools.

**How it showed.** After lost entries, a reservation was `INSTALLED` on a path without rules. The release of a `DOWN` one said `confirmed: true` while its packets were delivered.

**Cause.** Only a restore discarded the confirmations ([WRONG-27](WRONG-27-restore-trusts-paths.md)).

**Fix.** The recovery entry discards the same ones, and counts as a write of every key. An active reservation gets the new floor as its revision, so that the pair of revision and state
does not go backwards if nothing was lost. The earlier revision still matches `expected_revision`, and the path keeps its revision and labels.

**Test.** `IdentifierReuseTest.acceptedDisksConfirmPathsAgain*` and `releaseOfADownReservationNeeds*`, which failed first. Both of the tester's scripts pass.

**Cost.** Every reservation is `COMMITTED` until its switches have confirmed it, and one whose transit switch is unreachable meanwhile is rerouted.
