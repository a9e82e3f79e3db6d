# WRONG-59: two ingress rules kept sharing one meter

**Found by** an independent model tester, on Open vSwitch. Another writer gave a rule the meter of another reservation of the same rate. Both stayed `INSTALLED` without faults, and delivered 15% and 96% of their traffic.

**Cause.** A reconciliation accepted any of our meters with the right rate. Only a modification or deletion counted the meter's rules.

**Fix.** `MeterClassifier` gives each listed meter to one entry. Every further entry that uses it writes a new meter, and does not release the shared one.
Replacing the meter of all of them would need one more free meter than the switch had before.

**Test.** All four cases of `MeterOwnershipTest.rulesThatShareAMeterGetOneEach` fail without the fix. The reproduction delivers 100% for both.

**Cost.** None.
