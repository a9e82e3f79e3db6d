# WRONG-755: replacing a switch ends a link's drain, depending on the end that was named first

**Found by** an independent model tester of the operator's tools. After `drain b 2`, `remove-switch b` and a load, a new path took the link. A drain that was stored at the other end survived.

**Cause.** The drain is an attribute of one switch, and a returning switch starts without attributes.

**Fix.** `DrainCarryover` adjusts each load: a returning switch gets the drains of its ports back, also under a new dpid, and a drain ends when a link with other ends takes its port.
A drain of the whole switch still ends with its removal. Only the origin's change differs, so this needs no cluster version.

**Rejected.** An attribute of the link would change the format, and a switch with a new dpid gets new links anyway.

**What remains.** If a port has had two links and the earlier one returns, it gets the later one's drain. `drains` lists that.

**Test.** `DrainCarryoverTest`. **Cost.** While any drain exists, a load builds its inventory once more, off the state thread.
