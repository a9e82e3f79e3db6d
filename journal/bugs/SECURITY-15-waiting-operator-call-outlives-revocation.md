# SECURITY-15: a waiting `add-controller` outlives the revocation of its token

**Found by** an independent model tester of request histories.

**How it showed.** An addition waited for its controller, and its token was revoked. When the controller started, it became a member, and the pins were removed.

**Cause.** As in [SECURITY-14](SECURITY-14-deferred-write-outlives-revocation.md), the leader checked the token only when the request arrived. A pin that waits for leases had the same gap.

**Fix.** `AdminCall.checkToken` runs before each step of a pin, and of a membership change up to the joint entry.

**The first fix was incomplete.** It stopped checking at the reset of the quorums. A revocation that precedes the reset in the log can return while the reset is uncommitted, and the simulator then added the member.

**Test.** `RevokedOperatorScenarioTest`.

**Cost.** A leader that loses its token lease also ends these waits with `OVERLOADED`. A change that fails after the reset has removed the pins, as it does when the leader fails.
