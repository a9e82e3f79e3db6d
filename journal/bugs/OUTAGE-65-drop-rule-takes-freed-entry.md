# OUTAGE-65: the drop rule takes a restoration's entry (a regression of the fix of SECURITY-23)

**Found by** an independent model tester of that fix, on Open vSwitch. A full destination with a default rule had refused the drop rule. After a link failure, a teardown freed the reservation's entry, and the drop rule got it.

**Cause.** The table is one entry short, and the drop rule is urgent.

**Open.** The fix of SECURITY-23 stays, since that bug was worse. If the drop rule yielded, a table with waiting reservations would forward released labels indefinitely.

**Test.** `UnknownLabelTest.refusedDropRuleTakesTheEntryThatATeardownFrees` asserts the symptom.
