# TEST-7: `BackupTest` listed reservations before their confirmation

**Found by** two developers, on busy cores: a restored reservation was `COMMITTED`, not `INSTALLED`.

**Cause.** A restore marks every path as unconfirmed, and a healthy status does not imply that the confirmations are logged.

**Fix.** The test waits until no reservation is `COMMITTED`, and then compares as before.

**Cost.** None.
