# One action per record, without deadlock recovery

## Problem

A full table was discovered only after the commit. Restoration then had to find out whether a reservation's own old rules blocked its new
ones. That took six predicates (`isDeadlocked`, `mayBlockOwnPath`, `findReturnPath`, `awaitsDestination`, `needsTeardown`,
`isBlockedByOwnRules`), reports from the owner of the ingress, and a way back to an earlier path. Each fix had added a case, and three bugs
remained: [OUTAGE-57](bugs/OUTAGE-57-lost-rule-deadlocks-refused-move.md), [MINOR-17](bugs/MINOR-17-teardown-is-not-withdrawn.md) and
[MINOR-24](bugs/MINOR-24-full-tables-repeat-teardowns.md). Their common cause: the decision depended on what one controller had seen of a switch,
which the leader could not check.

## Options

| Option | Result |
|---|---|
| Add the missing cases | Rejected: each needs another fact from the ingress, and none can be checked at the commit |
| Book table entries, and treat every refusal as a faulty switch | Not enough. A limit that nobody declared is learned from a refusal, often that of a move. The broken old path then holds the entry that the new one needs at the destination, for good |
| The same, plus one eviction rule on replicated state | Chosen |

A record is evicted if its current path is unconfirmed and crosses a switch that is booked beyond its limit, and each earlier path is broken
or in the same position. The leader checks the first half again, so a proposal that is delayed until the table has room has no effect.
The origin first waits 1.5 s plus the flow cache lag, since the switch may have accepted this rule and refused another. A record with one path
is never evicted, and a second path needs free entries, so it cannot alternate.

What was given up: a refused move no longer returns to its old path by a renewal. If a transit switch refuses, an ordinary search finds
the old route again. If the destination refuses within its limit, both paths stay booked, and the old one forwards, until it accepts.

## The reason of a DOWN record

A failed search says only that no path fits. A second search without capacities tells `NO_PATH` from `NO_CAPACITY`; it is skipped if the
first met no full or uncertain link, or if the blocking links are known already.

The first plan was to change the reason only after a search without any uncertain link. A switch can be unreachable for days, though, and
would have kept an outdated `NO_CAPACITY` for as long. Only a stale link now counts as unknown, so a short stale view does not rewrite the
reasons of all `DOWN` records twice.

A new reason is an operation of its own. `MARK_DOWN` again would have needed a confirmation from the ingress, for a change that no rule
reflects. The first version also kept the revision, so as not to fail writes with `expected_revision`. That was wrong: the simulator's
`MonotonicRevisions` holds that a revision has one content, which clients that compare revisions rely on, and it failed in about a tenth
of the seeds. A new reason now has a new revision, to which a confirmed leg's confirmation carries over.

## Candidates in place of scans

The scanner used to keep, per share, whether links or the inventory had to be checked, and then read every record of the share. It now
keeps one bit per slot. A failure sets the bits of the records on its link, and a scan clears a bit when the record has no action. A
`DOWN` record is a candidate that never clears, which replaced a separate set.

One wrong guess: when the view has lost track of which links failed, checking all links seemed to be enough. The old code also scanned at
once in that case, and `PathChoiceTest.dampedLinkIsTheLastResort` showed that retries of `DOWN` records then came up to 60 ms later.
