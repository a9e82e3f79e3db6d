# OUTAGE-58: a restore can get lower epochs than the old cluster

**Found by** an independent model tester of the operator's tools. Every switch refused a cluster that was restored soon after `accept-disks` under a leader whose clock was 5 minutes fast.

**Cause.** Both take their epoch floor from a clock, and a backup from before `accept-disks` lacks that floor.

**First attempt, without a fix.** `init` has only the backup and its clock. These designs were rejected:

- Adopting the switch's generation lets an old cluster that still runs take its switches back.
- A margin on the restore's floor covers only a skew below that margin.
- A floor of `accept-disks` that grows slower than the clock reduces the skew by a factor, but leaves the bug in a cluster that was itself just restored.

**Fix.** The first design, but only until the switch has logged its lost labels, which it does after its first accepted owner since the [recovery](../history-breaks.md).
A refused owner reads the switch's generation, and proposes itself again with an epoch 2^20 above it. An old cluster that still runs has had its accepted owner, so it takes nothing back. Release 0.4.0 applies that command identically.
Revisions and event numbers still need clocks that order the recoveries.

**Test.** `HistoryBreakTest.switchesAcceptARestoredClusterAlthoughTheLostHistoryHadAFastClock`. **Cost.** One proposal per refusing switch.
