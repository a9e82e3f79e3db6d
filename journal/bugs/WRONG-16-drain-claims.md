# WRONG-16: drain said "can be stopped" when that cut off switches or ended the majority

**Found by** independent model testers of the operator's tools: with switches that had one controller, with a member whose disk hung, and with two members.
`/readyz` stayed 200 while nothing committed.

**Cause.** The planner gave a draining owner's switches to an owner without a connection. The majority check counted every member that answered
heartbeats, ran only at the first call, and was skipped below three members. Readiness counted working members only under a pin.

**Fix.** A connected draining owner keeps a switch until a successor is connected. The check counts voters that are not stalled, at every size, and runs again
before the reply that ends the drain. A controller is not ready while stalled members leave no working majority.

**Failed attempt.** Readiness first counted only the leader's list of stalled members. With an idle log, a dead member is never on it.

**Tests.** The cases of `LifecycleTest` that name a drain.

**Cost.** A cluster of one or two members cannot be drained.
