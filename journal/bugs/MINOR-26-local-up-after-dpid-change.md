# MINOR-26: `local up` failed after a switch had returned with another dpid

**Found by** an independent model tester of the operator's tools. It ended with `no progress for 120 s`.

**Cause.** With an unchanged topology file, the emulators' file kept the old dpid.

**Fix.** Each start takes the emulated switches' attributes from the inventory. Rewriting the whole file was rejected: it drops removed switches and links, which `topology load` can add again.

**Test.** `LocalClusterTest.restartEmulatesAReplacedSwitchWithItsNewDpid`.

**Cost.** Each start rewrites that file.
