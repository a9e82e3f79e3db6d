# WRONG-702: paths changed without end while only the label table was full

**Found by** an independent model tester who compared 0.4.0 with public reports and specifications.

**Symptom.** With a limit on table 93 of a transit switch, a standby path was booked and dropped every 3 s.

**Cause.** OpenFlow limits each table separately. `CapacityProbe` added its rules to table 0, which accepted them, so the owner forgot the learned limit.

**Fix.** The probe goes to the table that refused. The log does not name that table, so after a takeover or a new listing, each of the three tables of paths must accept a probe before the limit ends.
In a private table the probe's rules match metadata that no packet has. Nothing logged changes, so this needs no cluster version.

**Rejected.** A limit per table in the log: it changes admission's bookings and the stored format, to use entries of a switch that is full for some paths anyway.

**Test.** `TableLimitTest.limitLastsWhileOnlyAPrivateTableIsFull`, for the pop and the label table, with a takeover.

**Failed attempt.** At first each of the three probes waited for the usual pause of 3 s. A lifted limit then refused reserves for 6 s longer, which the whole-controller simulation reported as wrong refusals.
The next table is now probed once the last probe's rules are deleted (`newOwnerProbesAllTablesOfALiftedLimitWithoutPauses`).

**Cost.** An inherited limit that has been lifted takes three probes instead of one. One full table limits the whole switch.

**Other places.** The refusal of a rule for another reason is also tested in its table. `max_rules` is one number for all tables; that is safe if it is the smallest limit, as the manual now says.
If two tables are full and only the one that refused last gets room, the other is learned by one more refusal.
