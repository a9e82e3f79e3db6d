# WRONG-892: a working path that had joined an exclusion counted as broken

**Found by** a model reviewer of the code, as a lead; scripted tests confirmed it. A load that raised a delay within the bound got `NO_PATH`, and with `force` it listed the reservation as `DOWN`, which kept working.

**Cause.** `PathRules.isValidPath` says whether a *new* path is acceptable. Three callers used it to ask whether an existing one still works. That differs for a path that has joined an exclusion, which stays until a detour fits.

**Fix.** Those callers use `isIntactPath`, which ignores exclusions. Only the leader's choice changes, so it needs no cluster version.

**Test.** `ExcludedPathTest`. **Cost.** None.

| Other place | Result |
|---|---|
| The reinstall of a path whose rule is lost | Was dropped, so the reservation stayed `INSTALLED` without its rule; fixed |
| A late proposal to mark the path down, after its link has returned | Took it `DOWN`, and the exclusion kept it there; fixed |
| A standby path in `FailureSimulator` | Refuted: an excluded one is retired in any case |
| The conversion of a path's labels | Unchanged: it adds a path, which must be valid |
