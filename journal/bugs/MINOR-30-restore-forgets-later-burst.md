# MINOR-30: a restore forgets later burst settings (a cost of the fix of LOSS-25)

**Found by** an independent model tester of that fix, in 3 of 3 runs on Open vSwitch. Each reservation got a second meter, and the first one stayed.

**Cause.** The burst settings changed after the backup, and the new cluster started with others, so no record has those of the installed meters.

**Fix.** None is safe. The new cluster sees exactly the switch of LOSS-25, whose meter belongs to another writer.

**Test.** `MeterOwnershipTest.meterWithUnrecordedBurstSettingsStaysUnused` asserts the symptom.
