# OUTAGE-26: one flipped bit in `membership.json` ends all elections

**Found by** an independent model tester of the operator's tools.

**How it showed.** A digit of the index changed on one stopped follower. All members adopted it as their vote floor, and after the leader's restart nobody could campaign.

**Cause.** It was the only state file without a checksum.

**Fix.** The record has a CRC32C, and a controller with a damaged one refuses to start. A record of 0.2.0 gets its checksum at the first start.

**Tests.** `FileHostRecordsTest` flips a bit in every byte, and upgrades an old record. Both failed before the fix.

**Cost.** One more key, which 0.2.0 refuses.

**Not done.** Damage that precedes the first start of this release still spreads. Floors are still adopted from a peer whose own log lacks the entry, because that is how a rolled-back host informs the others.
