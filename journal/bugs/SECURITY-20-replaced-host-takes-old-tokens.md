# SECURITY-20: a replaced host took its tokens from removed controllers

**Found by** an independent model tester of the operator's tools, in about half of the replacements. Two removed founders still ran, the third founder's host was replaced
behind a partition, and it answered `status` for a revoked token.

**Cause.** A controller counted token tables among the voters that it knew. An empty host knows those of `config.json` until an announcement arrives, and a verification is never withdrawn.

**Fix.** A report names its sender's voters and last entry. A peer with a newer log counts only if a majority of its voters counts too.

**Rejected.** Letting a removed controller report no tokens misses founders that are still members, or have not learned of their removal.
Requiring the voters of every peer would let an uncommitted removal in an older log block `accept-disks`.

**Test.** `TokenMembershipTest` failed before, with and without the removal. The tester's script passes.

**Cost.** About 20 bytes per report, and one per member.
