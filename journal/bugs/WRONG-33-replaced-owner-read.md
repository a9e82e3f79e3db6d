# WRONG-33: the owner of a replaced switch goes backwards

**Found by** an independent model tester of client histories.

**How it showed.** After a switch was loaded again with another `dpid`, a lagging follower returned an older owner than the leader had.

**Cause.** The fix of SECURITY-7 answers with the owner of the replaced switch until the new one has its own, but read only the key of the new one.

**Fix.** `OwnerReader` reads the whole ownership class for a switch that has replaced another.

**Test.** `ReplacedSwitchTest.readOfAReplacementCoversTheAssignmentsOfTheReplacedSwitch`.

**Cost.** Such a read also waits for assignments of other switches.
