# MINOR-27: the return to 0.2.0 did not start

**Found by** an independent model tester of the operator's tools. Each controller exited with `membership.json: removed_members: unknown key`.

**Cause.** The upgrade rewrites `membership.json`, and copying a restored directory over the old one keeps that file.

**Fix.** The failing program is released, so the changelog now has the missing step: move the old files away first.

**Test.** CI has no program of 0.2.0. `CompatibilityTest` checks that an upgraded controller changes and adds no file other than those that the step moves away. The tester's scenario passes with that step.

**Cost.** One step for the operator.
