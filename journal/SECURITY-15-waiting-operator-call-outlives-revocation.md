# SECURITY-15: a waiting `add-controller` outlives the revocation of its token

**Found by** an independent model tester of request histories.

**How it showed.** An addition waited for its controller, and its token was revoked. When the controller started, it became a member, and the pins were removed.

**Cause.** As in [SECURITY-14](SECURITY-14-deferred-write-outlives-revocation.md), the leader checked the token only when the request arrived. A pin that waits for leases had the same gap.

**Fix.** `AdminCall.checkToken` runs before each step of a pin, and of a membership change up to the reset of the quorums. The joint entry is appended when that reset commits, so before any later revocation can return.

**Test.** `RevokedOperatorScenarioTest`.

**Cost.** A leader that loses its token lease also ends these waits with `OVERLOADED`.
