# WRONG-9: a shrink frees nothing while resizes continue

**Found by** independent model testers of admission and of recorded histories.

**How it showed.** Other reserves got `NO_CAPACITY` for bandwidth that a confirmed shrink had given up.

**Cause.** A path books the largest bandwidth since its last settled revision, and only a confirmation of the newest revision lowered that. Under continuous resizes, none is the newest.

**Fix.** The leader remembers the bandwidths of unconfirmed revisions (`UnconfirmedResizes`). With each confirmation it logs the largest that the ingress may still apply.
A new leader begins at the next resize. Storing the list in each record was rejected, since it changes the record format for a short-lived fact.
A capacity reduction that an awaited confirmation would allow now waits for it, as reserves do.

**Test.** `RepeatedResizeTest.confirmationFreesWhatNoLaterRevisionNeeds`, and the inventory cases of `UnconfirmedReleaseTest`.

**Cost.** A new log operation, `LOWER_BOOKING`.
