# MINOR-761: `add-controller` gives up halfway through the addition's 30 s

**Found by** an independent model tester of the operator's tools.

**How it showed.** It exited with 1 after 16 s, and the controller still became a member.

**Cause.** The command had the default timeout of 15 s.

**Fix.** Its default is 40 s.

**Test.** `ArgumentCheckTest.additionOfAControllerOutlastsItsCatchUpUnlessTheUserSetsATimeout`.

**Cost.** Without a quorum the command takes longer to fail.
