# LOSS-14: the CLI merged ids that are not ASCII

**Found by** an independent model tester of the clients. In an ASCII locale, a release deleted another reservation.

**Cause.** The JVM replaces each undecodable byte of an argument by U+FFFD, so different ids became equal.

**Fix.** `ArgumentCheck` refuses an argument with U+FFFD, and names the locale as the cause.

**Test.** `ArgumentCheckTest`.

**Cost.** An id that really contains U+FFFD needs the API.
