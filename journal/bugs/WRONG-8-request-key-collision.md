# WRONG-8: small request ids collide across reservations

**Found by** independent model testers of admission and of the clients.

**How it showed.** A release said `confirmed: true` and did nothing.

**Cause.** The history key hashes `request_id`, then the hash of the reservation id. Both begin with the same step, so a small `request_id` could cancel
the difference between two short ids, and the second request got the outcome of the first.

**Fix.** A request is identified by its key and the hash of its id, which the history already stored. For one id and body, the key is a bijection of `request_id`.
New hash seeds were rejected, since retries must find the keys of older releases across an upgrade.

**Test.** `RetryScenariosTest.requestsOfDifferentIdsWithEqualHistoryKeysAllTakeEffect`.

**Cost.** One more hash per write.

**Entries of release 0.1.0.** Its applied reserves and resizes have no id, so they match any. In a scripted cluster, a colliding resize was acknowledged with the old bandwidth.
The history cannot tell that from a retry whose reservation has changed since. Such a match is now a success only if the reservation has the requested values, and `OUTCOME_UNKNOWN` otherwise.
That is also the cost: a true retry across that upgrade gets it once another write has changed or released the reservation.
`RetryScenariosTest.outcomeThatTheFirstReleaseStoredWithoutItsId*` failed first. `CompatibilityTest` now expects that answer to its retries of overwritten resizes. Executing the request instead was rejected, since a true retry would take effect twice.
