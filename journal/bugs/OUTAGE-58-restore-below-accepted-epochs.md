# OUTAGE-58: a restore can get lower epochs than the old cluster (open)

**Found by** an independent model tester of the operator's tools. Every switch refused a cluster that was restored soon after `accept-disks` under a leader whose clock was 5 minutes fast.

**Cause.** Both take their epoch floor from a clock, and a backup from before `accept-disks` lacks that floor.

**No fix was implemented.** `init` has only the backup and its clock. These designs were rejected:

- Adopting the switch's generation lets an old cluster that still runs take its switches back.
- A margin on the restore's floor covers only a skew below that margin.
- A floor of `accept-disks` that grows slower than the clock reduces the skew by a factor, but leaves the bug in a cluster that was itself just restored.

**Test.** `known-issues/run OUTAGE-58` is expected to fail.
