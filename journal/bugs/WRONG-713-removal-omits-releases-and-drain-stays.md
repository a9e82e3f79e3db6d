# WRONG-713: a dry run omits the reservations that it would release, and a drain stays on its port

**Found by** an independent model tester in the role of an operator. `remove-switch --release-reservations --dry-run` printed "moved: 3, DOWN: 0", and omitted 6 services. After recabling, an old drain silently drained the new link.

**Cause.** The reply had no field for releases. A link's drain is stored at one port, and applied to whichever link had that port.

**Fix.** The reply and the CLI list `released_ids`: in a dry run from the state, and otherwise from the applied decision. A load ends the drain of a port to which it adds another link; see [WRONG-755](WRONG-755-switch-replacement-ends-link-drain.md).

**Tests.** `RefusedRemovalTest`, `RemovalTest`, `DrainCarryoverTest`. **Cost.** One flag is tested for each change of a record.
