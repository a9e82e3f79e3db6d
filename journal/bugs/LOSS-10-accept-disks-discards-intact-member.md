# LOSS-10: `accept-disks` elects a damaged member over an intact one

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a power loss, c1's log was corrupt, c2's disk was new and c3 was intact. All ran. After `accept-disks`, c1 and c2 sometimes elected c1,
and about 100 of 8,000 reservations remained.

**Cause.** With accepted disks, any majority was a quorum. c3's refusal counted for nothing, and c3 then truncated its log.

**Fix.** Such an election also needs the pre-vote of every awaited voter, so the winner has the newest log among them. A controller awaits those that it has reached at
any time since the acceptance, so that a pause of the intact member does not reopen the race. Each pre-vote carries its sender's set, which covers a member that only a
voter reaches. A repeated `accept-disks` starts a new set. Pre-votes suffice, and need no disk write, so a member with a slow disk does not block the election.

**Tests.** All four cases of `AcceptedDisksScenarioTest` failed before the fix. `MutationTest` removes the rule.

**Cost.** One field in `VoteReply`. If a member fails just after the command, the operator repeats it.

**Wrong guess.** The first scenario lost one write and passed without the fix: a voter sends up to one batch of entries with its pre-vote, which repaired the damaged log.

**Not done.** A member that is stopped during `accept-disks` and returns after a reboot has its unknown entries replaced, and no copy is kept. That is the loss that the operator accepted.
