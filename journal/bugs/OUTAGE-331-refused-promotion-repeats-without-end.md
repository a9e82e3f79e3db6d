# OUTAGE-331: a refused promotion was repeated without end

**Found by** a scripted test of a local cluster.

**How it showed.** A link of a standby path joined a risk group that the reservation excludes, and the primary path failed before the next sweep.
The reservation stayed `INSTALLED` on its failed path, and its traffic stayed on the excluded link. The log grew by about 1,000 entries per second, for the whole two minutes of the test.

**Cause.** `PathHealth` chose a promotion without testing the exclusions, which admission does test. A conflict is proposed again at once, and the sweep that would have retired the standby path skips a record with a proposal.

**Fix.** An excluded standby path is not promoted, so the reservation is restored like any other.

**MINOR-332** had the opposite order. The primary path joined an exclusion and had no detour, and the standby path failed. It stayed in `standby_path`, and the reservation did not count as unprotected.
The candidate that only retires a standby path names the primary path, which admission found invalid. Admission now retires it without that test.

**A wrong guess.** By reading, simultaneous drains of both paths seemed to keep the standby path in the same way. On a cluster it was retired.

**Tests.** In `StandbyTest`: `standbyThatJoinedAnExcludedRiskGroupIsNotPromoted` and `failedStandbyIsRetiredAlthoughThePathJoinedAnExcludedRiskGroup`.
