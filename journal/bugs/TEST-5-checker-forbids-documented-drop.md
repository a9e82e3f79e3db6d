# TEST-5: `InstalledDelivery` forbids the documented drop of a wide match

**Found by** a model developer, by reading the fix of SECURITY-8.

**How it showed.** With `FULL_TABLE` as the only fault, 1 of 100 seeds failed (41, on e308845f). Any change of the controller can move that case to a seed of CI.

**Cause.** A simulated full table refuses overwrites too. If the fault ends between the refusal of a narrow drop rule and the overwrite that it causes, the wide match drops its packets.

**Fix.** The checker permits a drop rule only for a match inside which its source has refused a drop rule since the reserve. `Convergence` still requires that it delivers again,
and `OverlappingMatchesTest.wideRuleIsNotStoppedAfterItsSwitchHasRecovered` that no overwrite comes late.
