# WRONG-24: the reasons of quorums were false

**Found by** an independent model tester. Unpinning `load` was listed as "initial quorums", a restart listed an old pin as new, and "only 5 of 6 controllers are live" outlasted the failure.

**Cause.** An unpinning kept the policy's last reason. The history recorded replayed entries with the present time. Reasons were written in the present tense.

**Fix.** An unpinning stores its reason. The history keeps only the last replayed setting, as "set before this controller caught up". Reasons with
measurements say "chosen when" or "chosen at".

**Test.** `LifecycleTest.historyTellsAReplayedPinFromANewOneAndNamesTheCauseOfAnUnpinning`. **Cost.** The texts of reasons changed.
