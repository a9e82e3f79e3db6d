# TEST-1: `RestorationPacingTest`

**Found by** an independent model reviewer of the tests.

**How it showed.** The time until 30,000 unconfirmed restorations were all committed had grown from 2.6 to 4.6 s, and the test had been adapted.

**Cause.** An installation that timed out counted as late, which narrows the window to a sixth. That is meant for saturated switches, but a silent switch then throttled all other restorations.

**Fix.** A timeout only frees its slot. The installation counts as late when its confirmation arrives, which is the evidence of saturation.

**Test.** `RestorationPacingTest` has its bound of 2.62 s again. It failed before the fix, as the expected failure `RestorationDurationTest`, which it replaces.

**Cost.** If no installation completes within 2 s, the window narrows at the first late confirmation instead of the first timeout.
